# An author could lift a request for changes on Gitea

A model saw it as a tester, on Gitea 1.25.5: the author requested the review again, and the pull request landed.

**Cause.** Only official reviews counted, and Gitea moves that status from a user's review to the new request.

**Fix.** A request for changes by a possible assignee also counts if that review was requested again, until it is dismissed or its user approves. **Test:** `GiteaClientIT.requestForChangesOutlastsANewRequestForAReview`.

**Cost.** Such a pull request waits, although Gitea's button would merge it. By reading, with an allowlist for approvals, the objection of a writer who is not on it also counts once that review is requested again.
The status names that writer, and a dismissal ends the wait.
