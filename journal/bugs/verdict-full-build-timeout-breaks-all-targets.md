# A timeout of `*` kept the whole mainline broken

The author of the first fixes, a model, listed this as a limit. If a build of all targets exceeds the timeout, one change on `*` made every target count as broken, even after its cancellation.

**Cause.** A fault of `*` intersects every change, and only a pass of `*` ended it.

**Fix.** Such a fault concerns only the changes on `*`. A failed check of fewer targets replaces it, and any passed check ends it once no such change is left.

**Why the change on `*` is still held.** Its check cannot be split, so a build that is too large looks exactly like a target that hangs. In a repository without targets, every build is of `*`.

**Test.** `HeldChangeTest.timeoutOfAllTargetsConcernsOnlyTheChangesThatAffectAll`. The unit test fails on 98e4f8d1.
