# A conflict sometimes named the wrong change

The journal of release 0.4 admitted it, for 0.2% of the changes that fail for a conflict.

**Cause.** `conflicts_with` is the planner's estimate, given when it is at least 95% certain, but every message stated it as a fact. With flakes, no finite number of builds makes it certain.

**Fix.** The command line, the page and the comment on a pull request now say "probably conflicts with", and the manual calls the field an estimate. The verdict does not depend on it.

**Test.** `ReportingTest` has the comment's text.
