# A directly pushed child was reported as failed

A model, as tester, found it. It held only the first commit of its pending parent, and ended as `empty_diff`.

**Cause.** `LandingManager` skipped a landed change whose parent was undecided.

**Fix.** From rules version 4 on, it is marked landed.

**Test.** `RevertedContentTest.recognizesChildThatIsPushedWithPartOfItsParent`.
