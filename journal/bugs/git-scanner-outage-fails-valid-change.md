# A hook whose scanner was down failed valid changes

Found by a model, as tester. A `pre-receive` hook declined every file with `cannot scan PATH: connection refused`, and a valid change failed as `push_rejected`.
A second reader, also a model, had found the opposite case: a lone change waited if a path rule declined it and the probe with one fixed message.

**Cause.** If the probe that adds a file was declined in other words than the change, an empty commit served as evidence. The words differ whenever the hook quotes a path or a subject, and
they are equal for a fixed message, so they show nothing.

**Fix.** The empty probe and that comparison are gone. Every probe adds a new blob. If the first is declined, `HookProbes` copies, for each extension, up to four small files of the latest 20 commits, each in its own directory and with its extension.
The hook must accept a copy for each extension in the change: a second reader, a model, showed that a scanner that skips `*.md` accepted such a copy during its outage.
An accepted copy counts only if six further pushes rule out a rate limit.

| Option | Outcome |
| --- | --- |
| Mask the paths before the comparison | Not built. A quoted subject or author would still differ, and a path rule that names the file would no longer fail a lone change |
| Revert the tip, or copy a file unchanged | Not built. A scanner that skips deletions or known blobs would accept it during its outage |

**Limit.** A hook that accepts a probe or another change, and keeps declining this one, looks exactly like a rule against it. So a scanner's outage still fails a change if the scanner skips the files that were accepted.
No probe can tell the two apart: a scanner of `*.java` files that is down gives the same answer to every push as a rule that forbids them, and such a rule must fail the change.
`FailureIsolationTest.failsNoChangeWhileAHookAcceptsOnlyTheProbeThatItDoesNotScan` is expected to fail.

**Tests.** `FailureIsolationTest.failsNothingWhileAHookCannotScanAnyFile`, `failsNoLoneChangeWhileAHookAcceptsOnlyAFileTypeThatItDoesNotScan` and `failsALoneChangeThatAHookDeclinesLikeTheFirstProbe`. Both testers' scripts pass on a real cluster.

**Cost.** Each retry during a freeze makes up to five probe pushes instead of two. A lone change whose hook declines all probes waits, with the hook's message in `mergeq status`, until another change is pending.
