# After one failed check, the uploads of the run's other checks were refused

A model found it as a tester, in the unreleased [separation of verdict and slot](../team-ci-verdicts.md).

**Cause.** The first failed check finishes the run, and a run with a new id holds its slot. Uploads were accepted only for the id of a charged run.

**Fix.** An upload is also accepted and stored for the branch of a charged run.

**Limit.** The failures in such an upload are no evidence: `explain` does not name them, and they are not ranked as flaky. Release 0.6 counted them, because it waited for all checks.
Counting them needs a command that amends a finished build.

**Test.** `CiRunRoutesTest.checkThatIsOpenAfterTheResultCanUpload`.
