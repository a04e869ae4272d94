# An author's resolution of a conflict was refused

A model, as tester, found it. A child merged the mainline after its parent had landed squashed, took the mainline's lockfile, and regenerated it.

**Cause.** A resolution counted only where the merge with the landing's ancestry conflicted too.

**Fix.** A merge is wrong only for an edit that git made outside its conflicts, and that the head still has. [Lost edits](../lost-edits.md#refusals-of-ordinary-branches) has the figures.

**Test.** `AuthorMergeTest.landsAuthorsResolution` and `refusesLineThatGitRestoredOutsideTheResolvedConflict`.
