# A waiting change showed an estimate of 0 s

Found by a model, as a tester. The forecast resolves a dependency with a failed build at once, because it has no model of the time that a verdict takes.
A change that waits for dependencies now gets no estimate if that would be the present.

Tests: `ExplanationRoutesTest.givesNoEstimateOfZeroBehindADependencyThatAwaitsItsVerdict`, and in a browser `OutagePageIT.dependencyThatAwaitsItsVerdict`.

The browser test first passed without the fix, because a passed build with the dependency kept that likely to land. It now uses a new cluster, and makes the dependency urgent, so that no hold ends the wait.

That left "Verdict in 0s" on blockers, and no estimate for a whole confirming build. The forecast now [times that build](../land-time-estimate.md#the-time-of-a-failure),
and counts a pass only once the change has all its required passes. A time that is not in the future is omitted. Test: `NextStepRoutesTest`.
