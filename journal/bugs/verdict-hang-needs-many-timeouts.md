# A mainline that hung was broken only after many timeouts

A second reader, a model, found this regression of the first fixes on real processes. It took eight for 64 targets.

**Cause.** Checks only halved.

**Fix.** The check after a timeout has one target (`CheckSizeLimit`). If it times out too, on another worker or on the only one, two checks have failed on that target, and the mainline is `broken`.
If it passes, the larger timeout counts for nothing, so [a union of healthy targets](verdict-check-union-times-out.md) breaks nothing.

**What failed.** Checking one target only after two timeouts, and counting from there, took four or five.

**Cost.** One short check after each timeout of a check. A new leader does not know the first timeout, and needs a third.

**Tests.** `WaitExitTest.mainlineThatHangsIsBrokenAfterTwoTimeouts` and `workerThatHangsDoesNotBreakTheMainline`.
