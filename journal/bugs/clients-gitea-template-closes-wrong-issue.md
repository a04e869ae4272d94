# A merge template closed an issue that an HTML comment mentioned

A model found it as a tester, on Gitea 1.25.5.

**Cause.** `${ClosingIssues}` came from a pattern on the raw description. Gitea skips comments and code, has configurable keywords, and checks the author's permission.

**Fix.** Each number in the title and the description is a candidate, and counts if the issue's timeline has a closing reference from this pull request.
A reference in a comment or to another repository is still left out of the message. **Test:** `GiteaRulesIT.squashedCommitFollowsTheTemplateOnceThatMethodIsAllowed`.

**Cost.** With that variable, two requests for each reference, for up to 100. The first shows that the issue exists: a model's review found that an unknown number's timeline has status 500.
