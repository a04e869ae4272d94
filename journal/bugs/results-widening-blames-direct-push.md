# `explain` named a direct push that never happened

A model found it as a tester. A landing through the queue had added the dependency.

**Cause.** The hold has one reason for both causes, and its text named one.

**Fix.** The text says that the target graph gained a dependency.

**Cost.** None.

**Test.** None in the project, because only a constant changed.
