# A change that gains an input at its landing loses its order (open)

Found by a model, with the script of [git-chained-links-miss-target](bug-git-chained-links-miss-target.md). Two changes each add one link of a chain, and a later one breaks the chain's destination.
The mainline stays healthy, but the later change lands and the second link fails.

**Cause.** Since the fix of [git-joint-dependency-lands-unbuilt](bug-git-joint-dependency-lands-unbuilt.md), the second link gets all targets at its landing, and that moves it behind the edit.
Before, the link landed and the edit was built again. `CurrentGraphTest.buildsAChainOfConcurrentLinksWithAnEditThatItReaches` was changed to the new order, so it hides this.

No fix has been tried yet. The link needs another build only if its new input has changed since its build.

**Expected failure:** `known-bugs/git-widened-change-loses-its-order.py`.
