# Changes landed on the old version of the mainline's script

A model, as tester, followed the manual and read a script from `MERGEQ_MAINLINE_COMMIT`. A change behind an edit of that script landed on the old version.

**Cause.** That variable and the default branch named the commit below the changes that the build assumes to land. A serial queue would have shown the commit above them.

**Fix.** Both now name the commit directly below the change under test. That also corrects comparisons with `origin/main`, such as of schemas or migration numbers.
A second variable was tried first, and left every existing job wrong.

**Test.** `CheckoutContentTest.mainlineCommitHasTheAssumedChangesButNotTheHead`.

**Cost.** In a build that assumes other changes, the remote does not have that commit. The first line of the log still names the real mainline.
