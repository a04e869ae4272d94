# After a force-push, a stack child failed instead of being held

A model, as tester, found it. The child edited a removed file and a file of its pending parent.

**Cause.** A change is held if it merged with the old tip and conflicts with the new one. Both merges lacked its pending ancestors, so
it conflicted with both.

**Fix.** `StackMerger` merges the ancestors first, once per stack.

**Test.** `RevertedContentTest.holdsStackChildThatEditsRemovedFileAndFileOfItsParent`.

**Still open, by reading.** A child that is submitted while its parent is held as `rewrite_conflict` fails at once as `merge_conflict`. No test shows it.
