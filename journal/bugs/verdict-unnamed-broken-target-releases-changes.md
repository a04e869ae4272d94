# Each failed check released the changes on a target that it did not name

Found by a model, as tester, with a build that stops at its first failure. A change downstream of a broken library was held, released and rebuilt without a backoff.

**Cause.** A failed check removed from the fault every target that it did not name, and the check of that target alone added it again.

**Fix.** A target that has failed in a check without the fault's other targets stays until a check passes, or until a landing or a push modifies it. Failures on a target that does leave are now discarded.

**Not chosen.** Checking the unnamed targets separately. After a full repair, their changes would return one check before the others, which reverses conflicts.

**Cost.** If such a target recovers by itself while another stays broken, its changes wait for their retry.

**Test.** `HeldChangeTest.failedCheckThatNamesOnlyTheFirstBrokenTargetReleasesNothing`. The unit test fails on 98e4f8d1.
