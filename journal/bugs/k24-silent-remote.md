# A silent remote delayed landing after its return

[stalled-connections.md](../stalled-connections.md) admitted it. The last attempt of an outage could wait for 10 minutes, and a slow upload was ended as idle.

**Cause.** Each stall doubled the idle timeout. The counters in `/proc/PID/io` omit `send`.

**Fix.** A command with an extended timeout probes the remote with `ls-remote`, and ends once a probe succeeds after one that timed out. A lower cap on the timeout would fail every push behind a slow hook without keepalives. The TCP send queue now counts as activity.

**Test.** `StalledRemoteIT.endsStalledCommandOnceOutageIsOver` and `completesSlowUpload`.
