# A brief fault of the remote ended a hotfix's urgency

Found by a model, as the second reader of the [requeue](git-transaction-hook-stops-landing.md), which caused it. In a pause that allowed urgent changes, a hook refused every update
for 35 s. The hotfix was requeued behind a paused change, and never landed.

A paused dependent can give no evidence, so it no longer causes a requeue, and an urgent change is requeued only after 15 minutes. Never requeuing it was not built,
because one declined urgent change would then stop the queue until an operator acts.

Test: `FailureIsolationTest.keepsAnUrgentChangeFirstInABriefFreezeOrInAPause`.
