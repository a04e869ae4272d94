# A site administrator of Gitea could not queue a pull request

A model found it as a tester, on Gitea 1.25.5.

**Cause.** Only the possible assignees counted as writers, and those are collaborators and members of teams.

**Fix.** For any other user, mergeq reads the permission. **Test:** `GiteaClientIT.siteAdministratorCanQueueWithoutBeingACollaborator`. **Cost.** One request for each read of such a pull request.
