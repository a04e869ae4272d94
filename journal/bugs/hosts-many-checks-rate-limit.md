# Pull requests with many checks exhausted the GraphQL limit

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** Each pull request's checks were paged separately, from the first page again.

**Fix.** `GitHubPager` reads one further page of a whole batch in each query, for every connection. Each further or failed query delays the next batch by 1.5 s, so the hourly cost does not grow with the number of checks. **Test:** `GitHubClientIT.furtherPagesOfABatchTakeOneQueryEachAndDelayTheNextBatch`.

**Cost.** Such pull requests are noticed later.
