# `connect` could protect a copy of the repository

A model found it. By reading: a copy with the same tips passed the comparison.

**Cause.** Only tips were compared.

**Fix.** On Gitea, `connect` pushes a random ref, reads it through the API and deletes it. **Partly open:** GitHub documents that route only for branches and tags, and a machine that cannot push gives no evidence.

**Cost.** Two pushes if the git URL is not the host's.

**Tests.** `GiteaClientIT.gitUrlOfAForkOrOfACopyWithOtherCommitsIsAnotherRepository`.
