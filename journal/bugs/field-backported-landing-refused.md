# A branch with a cherry-pick of a landing was refused

A model, as tester, found it. With merge commits, a release branch with a backport could not be merged back.

**Cause.** A merge commit adds the branch's messages to the mainline, so every `Mergeq-` trailer in them was refused as a possible forgery.

**Fix.** `TrailerCheck` accepts a trailer that the mainline's landing of the named change has too. Such a copy states nothing new, and any other trailer is still refused.
Accepting every trailer would need each reader of trailers to know which commits a landing merged, including those of release 0.5 during an upgrade.
Two readers need that even for a copy: a restored queue must name the original as the landing, and the check of approvals must not take the copy for a former tip.

**Cost.** `git log` without `--first-parent` shows a change id twice.

**Test.** `AuthorMergeTest.landsBackportOfLanding` and `refusesTrailerThatListsPendingCommit`, and `ApprovedDiffTest.copiedTrailerDoesNotHideARevert`.
