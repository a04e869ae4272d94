# Trailers stayed in the body

A model, as tester, found it. A note among the trailers kept all of them out of the last paragraph.

**Cause.** mergeq required every line to be a trailer. Git requires a quarter, if it generates one of them.

**Fix.** `SquashedMessage` applies git's rule, also to `Key:value` and to CRLF. It costs nothing.

**Test.** `ChangeApplierTest.writesTrailersThatGitReads`.
