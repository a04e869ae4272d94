# A Buildbot buildset without requests kept its slot for ever

A model found it. `TeamCiIT` hung once after a kill of Buildbot. A buildset was incomplete although all its requests had ended, and no problem was shown.

**Cause.** The canceller took an open buildset for an open run, and had no request left to cancel.

**Fix.** Only open requests count. A stop that the CI does not confirm within twice `start_timeout` is a problem.

**Cost.** One more read for each inquiry.

**Tests.** `BuildbotCancellerTest.buildsetWithoutAnOpenRequestHasEnded`.
