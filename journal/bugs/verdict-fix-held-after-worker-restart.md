# A restart of the workers held the fix

Found by a model, as tester. Three builds that a shutdown lost held it forever.

**Cause.** `isRuledOutAsFix` counted lost builds as failures.

**Fix.** It counts only failed commands. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.lostBuildsDoNotHoldTheFix`, which fails on 7c3a4259.
