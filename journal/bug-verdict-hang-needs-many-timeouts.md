# A mainline that hung was broken only after many timeouts

A second reader, a model, found this regression of the first fixes on real processes. It took eight for 64 targets.

**Cause.** Checks only halved.

**Fix.** After two timeouts in a row, a check has one target. That is four timeouts, against two in release 0.4. The tester's script expects two and still fails; its latest run counted five.
Two would mean counting the timeout of many targets, which [made a healthy mainline broken](bug-verdict-check-union-times-out.md). [Exits from waits](waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.mainlineThatHangsIsBrokenAfterFourTimeouts`.
