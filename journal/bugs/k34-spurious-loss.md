# Spurious losses

The journal admitted two.

- A worker that was paused for over 30 s counted the pause against its watchdog's response. It now counts at most one poll interval per wait. This was not reproduced on a cluster.
  `WatchdogClientTest.pauseOfTheWorkerDoesNotCountAgainstTheWatchdog` injects a clock that advances by an hour in each poll.
- A build that is funded while a CI job closes its session at the idle timeout was recorded as lost, because the command that closes a session did not tell a shutdown from an expiry.
  It now does, and from rules version 4 such a build is cancelled. `LeaseProtocolTest.buildThatIsFundedWhileItsWorkerShutsDownIsNotLost` showed the loss before the fix.
