# Flakes fail some valid changes

The journal of release 0.4 admitted it. This is partly fixed.

**Known other causes no longer count.** A failure in a tree with a defective dependency could be the second failure of a verdict, so that defect and one flake sufficed. Refuted builds are now
left out. The same goes for [one outage that ends two builds](verdict-short-outage-fails-running-builds.md) and for [a missing prerequisite](verdict-refuted-failure-confirms-verdict.md), whose files name the tests.

**The rest has no fix.** A valid change whose first n builds flake gives the same results as a defective one, for any n. A queue that fails the second after n builds also fails the first, and one that never
fails it gives no final state. Likewise, a defect that shows in only some builds can pass any fixed number of them. Two outages that hit exactly the builds of one change are such flakes. No test can
expect otherwise. [Exits from waits](../waits-and-evidence.md#cost) has the measured rate.
