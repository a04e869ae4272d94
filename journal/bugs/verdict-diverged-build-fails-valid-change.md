# A valid change failed for a target outside its own

Found by a model, as tester. After an earlier change had renamed its file, a change failed on an unrelated target that was broken, or for the timeout of a build of all targets.

**Cause.** If a change modified other paths than at its submission, its worker built `*`. The state machine did not know that, and checked only the change's targets.

**Fix.** The worker builds the change's targets. The lander already widens a change whose paths have left them, and builds it again.

**Test.** `CheckoutContentTest`, and the tester's script with both variants.
