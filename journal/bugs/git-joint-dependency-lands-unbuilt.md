# Two changes that formed a dependency only together landed unbuilt

A model, as tester, found it. One change imports a package, and another starts to use it. Neither graph has the edge. The user landed second, on a build without the package.

**Cause.** The lander compared only the dependents of each commit with the targets of its change. It never asked what the commit adds to the graph.

**Fix.** A commit may add only the paths and dependencies that its submission found. Otherwise the builds that lack an edit of them are [repeated](git-widened-change-loses-its-order.md). That also covers
a package that is pushed directly, a glob that gains a file, and an edge that the change adds again. The graphs around a group of commits decide the usual case.

**Cost.** One more build of such a change.

**Test.** `CurrentGraphTest.rebuildsAChangeThatGainsADependencyOnlyAfterAnother`.
