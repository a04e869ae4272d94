# A valid change failed while its prerequisite was held as contained

Found by a model, as tester. The container of `library` was submitted again, and so moved behind `caller`, which needed `library`.

**Cause.** `PrerequisiteRule` ignored contained changes, because their container was assumed to be earlier.

**Fix.** It ignores them only if a container is not later than the failing change. The container may in turn wait for that change, which a [retry of the contained one](verdict-contained-fix-never-lands.md) resolves.

**Test.** `HeldChangeTest.changeWaitsForAContainedPrerequisiteWhoseContainerIsLater`.
