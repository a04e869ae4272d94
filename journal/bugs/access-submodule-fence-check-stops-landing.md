# The check of fences stopped builds that release 0.6 ran (partly intended)

Found by a model, as a tester, on real processes. It was a regression of the fix of submodule-former-name. After a worker's restart, builds waited for a submodule's server although the mirror had the commit. A submodule with the fence of a removed queue was refused.

**Cause.** The answer was cached only in memory, and any fence counts.

**Fix.** The worker asks only if it must fetch the commit. The refusal stays, with an upgrade step: a queue that was added again keeps its predecessor's fence until its first landing, so a fence's owner cannot show that a repository has no queue. Permitting the URLs of removed queues would permit the former name of a repository that was moved and added again.

**Cost.** See submodule-former-name.

**Test.** `SeveralRepositoriesTest.mirroredSubmoduleNeedsNoServerAfterARestart`.
