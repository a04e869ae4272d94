# Changes landed on the old version of the mainline's script

A model, as tester, followed the manual and read a script from `MERGEQ_MAINLINE_COMMIT`. A change behind an edit of that script landed on the old version.
No variable named the commit below the head. `MERGEQ_BASE_COMMIT` now does, and the manual uses it. `CheckoutContentTest.baseCommitHasTheAssumedChangesButNotTheHead` shows it.

The old variable keeps its meaning, because programs use it as a commit that the remote has. A job that reads its script from it must be edited.
