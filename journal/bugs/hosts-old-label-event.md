# A label before the last 100 events counted as removed

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

The timeline had one page. Timeline, labels and reviews are now read whole; `GitHubClientIT.labelAndApprovalOutlastAPageOfEvents` tests it. See [the full account](hosts-many-checks-rate-limit.md).
