# A child was not read again after its base branch was deleted

A model found it when `GiteaIT.approvalOfAChildDoesNotLandCommitsThatItsDiffOmitted` failed in every full run. It came from the rule that missing evidence is no permission.

If the base branch was deleted between the read of the pull request and that of the branch, the base counted as protected. `ReadScheduler` repeats a read only for an unprotected base,
and Gitea sends no webhook when it then changes the base. So the status stayed wrong until the next poll.

Such a base now has no tip, and every waiting pull request whose base has no tip is read again. The test is unchanged.
