# After a force-push, a stack child failed instead of being held

A model, as tester, found it. The child edited a removed file and a file of its pending parent.

**Cause.** A change is held if it merged with the old tip and conflicts with the new one. Both merges lacked its pending ancestors, so
it conflicted with both.

**Fix.** `StackMerger` merges the ancestors first, once per stack.

**Test.** `RevertedContentTest.holdsStackChildThatEditsRemovedFileAndFileOfItsParent`.

A child that was submitted while its parent was held as `rewrite_conflict` also failed at once, in the trial merge of its submission. Its targets
now come from its diff against its own base, and it is held with the parent. The lander checks them, as for every change.

**Test.** `RevertedContentTest.holdsChildThatIsSubmittedWhileItsParentConflictsWithForcePush`.
