# A resubmitted container and the child of its contained change waited for each other

Found by a model, as tester. `top` contained `bottom` and `middle`, and was rewritten without `middle`. If the new change was defective, all three stayed held. If it landed, the valid `middle` failed as `parent_not_landed`.

**Cause.** The new change became the container of `bottom`, although it lacked that change's child. `BranchStack` looked for such a child only among the changes that share a commit with the branch.

**Fix.** It looks among all pending changes, so the new change is stacked on `bottom`. `PrerequisiteRule` also treats the held descendants of a contained change like that change.

**Test.** `ContainedBranchTest.landsIfSuccessorOfContainerLacksItsChild`.
