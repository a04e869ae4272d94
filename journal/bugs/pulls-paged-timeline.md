# Only 30 events were read if Gitea pages by default

A model found it as a tester, with a proxy that adds `page=1` to the requests for Gitea 1.25.5.

**Cause.** Six listings relied on a request without `page` returning everything: the timeline, comments, a pull request's labels, teams, assignees and branch protections.
On GitHub, the classic protections and a branch's child pull requests ended after 100.

**Fix.** All of them are paged. `JsonClient.listPages` also ends on a route that ignores its parameters, and follows `Link`.

The timeline needs more. Gitea selects a page and then removes code comments and inaccessible references, so a review with 150 code comments leaves empty pages in the middle.

| Option | Result |
| --- | --- |
| Stop at a short or empty page, or at the total | Misses the events after a long review |
| Always page, with a bound on the omitted rows | Five requests instead of one on 1.25, and inexact where one request is exact |
| Ask for `limit=1` without `page`, and page only if that limit was applied | Chosen |

The pages end at an empty one, once they cover the code comments that the reviews count plus one page, and have reached the events of the pull request's latest update.

**Limit.** On a server that pages by default, an event is missed if 50 or more uncounted rows (comments of a pending review) directly precede it, and the latest update is such a row too.

**Tests.** `GiteaClientIT.dependencyOnALaterPageOfTheTimelineBlocks`, `JsonClientTest.routeWithoutPagesIsListedOnce`. No newer Gitea was available, so both use 1.25.5 or a stub.

**Cost.** None for the timeline on 1.25. On a server that pages by default, at least four more requests per read.
