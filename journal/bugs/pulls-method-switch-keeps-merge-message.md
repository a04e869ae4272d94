# After a change of the merge method, pending pull requests land with the other method's message

**Found by** a model that tested real processes.

**Trigger:** `mergeq connect --merge-method squash` while pull requests are pending.

**Expected:** a squashed commit with the title and the description, or a merge commit as queued.

**Got:** a commit with one parent and the message "Merge pull request 'Apply feature' (#1) from feature into main". The history has neither the description nor the messages of the branch's commits.

**Repeated:** 3 of 3 pull requests, in 2 runs. **Control** (labelled after the command): passes.

**Cause:** `Reconciler.submitPullRequest` stores the text of `GiteaMessages.composeMessage` for the method at submission, and the landing uses the current method. `AdmissionRules.findWithdrawalReason` does not compare the two.

**Fix.** An attempt records the method of its message. One with another method is withdrawn, at the latest directly before its landing, and its pull request enters again.
Landing it with the recorded method was rejected, because the repository may have banned that one.

**Cost.** A change of the method costs the pending pull requests their positions and builds. The payload has a new field.

**Limit.** An attempt of release 0.6 keeps its message. So does one that has a pending child, which its withdrawal would fail.

**Test.** `ReconcilerTest.pendingChangeIsSubmittedAgainAfterTheMergeMethodHasChanged`.
