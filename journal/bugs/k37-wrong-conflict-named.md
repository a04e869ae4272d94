# A conflict sometimes named the wrong change

The journal of release 0.4 admitted it, for 0.2% of the changes that fail for a conflict.

**Cause.** `conflicts_with` is the planner's estimate, given when it is at least 95% certain, but every message stated it as a fact.

**Fix.** The command line, the page and the comment on a pull request now say "probably conflicts with", and the manual calls the field an estimate. The verdict does not depend on it.

**No rule names only right partners.** The queue sees only which builds pass. Take any n builds of a change that conflicts with A. A change that conflicts with nothing, and
has a defect that fails half of its builds, gives the same results with a probability of 2^-n. A rule that names A in the first case therefore names it in the second.

| Option | Result |
| --- | --- |
| Name a partner only after builds that differ in it alone | Not built. The argument above still applies, and each such verdict would wait for more builds |
| A higher threshold | Not built. It only moves right names into the list of candidates |
| Never name a partner | It is never wrong, but withholds 99.8% right answers, and programs that read `conflicts_with` get nothing |

**Test.** `ReportingTest` has the comment's text.
