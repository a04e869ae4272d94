# A second page of check runs stopped all reads

A model found it. With 105 check runs, mergeq read the first page fifty times and the second never.

**Cause.** At the rate limit each read found one permit, and discarded its batch for lack of another.

**Fix.** A started batch reads its pages and charges them afterwards. A run that stays unread for `start_timeout` is a problem.

**Cost.** A minute can have more than 20 queries; later reads wait for that.

**Tests.** `GitHubCiIT.batchThatTakesTheLastPermitReadsItsFurtherPages`.
