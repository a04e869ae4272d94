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

**Tests.** `FailureIsolationTest.failsNothingWhileAHookCannotScanAnyFile`, `failsNoLoneChangeWhileAHookAcceptsOnlyAFileTypeThatItDoesNotScan` and `failsALoneChangeThatAHookDeclinesLikeTheFirstProbe`. Both testers' scripts pass on a real cluster.

**Cost.** Each retry during a freeze makes up to five probe pushes instead of two. A lone change whose hook declines all probes waits, with the hook's message in `mergeq status`, until another change is pending.

## A scanner of one file type

A scanner of `*.java` that was down accepted the first probe and other changes, and so still failed a valid change.

**Fix.** The mainline shows what the hook has accepted before. Ahead of each verdict, the lander pushes copies of the mainline's files of each type that the change has, from the latest 200 commits, and then other pending changes with that type.
If the hook declines all of one type, or has begun to accept the change, the verdict waits for up to an hour. Meanwhile the change is requeued behind those that it blocks.

Waiting after every refusal was not built. It would delay each true verdict, such as that for a secret, by the whole hour.

**Cost.** Two or more further pushes for each `push_rejected`. After a new rule against a type that the mainline has, such a change fails an hour later; a new leader starts that hour again, so failovers that are more frequent postpone the verdict without limit.

**Limit.** If the mainline's latest commits have no file of the type, or the scanner skips the directories of the copies, its outage answers every push like a rule against the change.
`FailureIsolationTest.failsNoChangeWhileAHookAcceptsOnlyTheProbeThatItDoesNotScan` shows the former, and is expected to fail.

**Tests.** `failsNoChangeWhileAHookDeclinesAFileTypeOfTheMainline` and `landsADependentAndThenFailsAChangeWhoseFileTypeStaysDeclined` failed before. `failsAChangeAtOnceIfAHookAcceptsOtherFilesOfItsType` guards the true verdict.
