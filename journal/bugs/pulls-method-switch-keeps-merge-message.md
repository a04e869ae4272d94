# After a change of the merge method, pending pull requests land with the other method's message (open)

**Found by** a model that tested real processes. No fix was tried.

**Trigger:** `mergeq connect --merge-method squash` while pull requests are pending.

**Expected:** a squashed commit with the title and the description, or a merge commit as queued.

**Got:** a commit with one parent and the message "Merge pull request 'Apply feature' (#1) from feature into main". The history has neither the description nor the messages of the branch's commits.

**Repeated:** 3 of 3 pull requests, in 2 runs. **Control** (labelled after the command): passes.

**Cause:** `Reconciler.submitPullRequest` stores the text of `GiteaMessages.composeMessage` for the method at submission, and the landing uses the current method. `AdmissionRules.findWithdrawalReason` does not compare the two.

**Fix to try:** record the method with the attempt, and withdraw and resubmit a pull request whose method differs.

**Test.** `known-bugs/pulls-method-switch-keeps-merge-message.py` is expected to fail.
