# Any private App's commit status satisfied a check that was required of another App

A model found it by reading. It was reproduced on the GitHub test server, and never run on GitHub.

**Cause.** GitHub does not name the App behind the account of a private one. mergeq then relied on the field `isRequired`, which may compare only names.

**Fix.** An unidentified App satisfies no check that is required of one App, and the pull request's status names the remedy. No documented route maps an account to its App,
but the account's `avatar_url` is `/in/ID` with the App's id. mergeq reads that, so the required App still counts. An address of another form identifies nothing.

**Cost.** One request for each private App every 5 minutes. A repository whose pinned status comes from an App that this does not identify queues nothing until the rule accepts any source.

**Test.** `GitHubClientIT.commitStatusOfAPrivateAppCountsOnlyIfItsLogoNamesTheRequiredOne`.
