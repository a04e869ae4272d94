# Spurious losses

The journal admitted two.

- A worker that was paused for over 30 s counted the pause against its watchdog's response. It now counts at most one poll interval per wait. This was not reproduced and has no test, which would need a pause of 30 s.
- A build that is funded while a CI job closes its session at the idle timeout is recorded as lost. This remains. It counts against neither the change nor a worker, and the build runs again.
  `LeaseProtocolTest.buildThatIsFundedWhileItsWorkerShutsDownIsNotLost` shows it as an expected failure.
