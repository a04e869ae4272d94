# An empty reply removed all branch rules

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** A missing body, and any value that is no array, was read as an empty list. Absent fields were read as false.

**Fix.** `JsonClient` refuses both. The fields that decide on protection are required. A well-formed but wrong `[]` is caught where a second source exists: GitHub's rules are compared with the types in GraphQL, and Gitea's reviews with the timeline. On Gitea, status 404 for a pull request is confirmed by a second read, 404 for the teams is an error, and a label without an event blocks instead of counting as removed. A wrong `[]` for other lists cannot be detected.

**Tests.** `JsonClientTest.responseWithoutAnArrayIsNoEmptyList`, `GitHubClientIT.wronglyEmptyListOfRulesIsAnError`, and `AbstractResponseFaultIT`, which replaces each response of both hosts in turn.
