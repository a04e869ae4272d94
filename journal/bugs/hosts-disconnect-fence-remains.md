# `disconnect` reported a refused deletion as done

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** Every status 422 was taken for an absent ref.

**Fix.** Only the message `Reference does not exist` is. **Test:** `JsonClientTest.refusedDeletionOfARefIsNotTakenForItsAbsence`.
