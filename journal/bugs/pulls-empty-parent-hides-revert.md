# A parent that was opened empty hid a child's revert

A model found it in a review of the first fix, on Gitea 1.25.5.

Its branch had no recorded tip, so only its later commits were compared. Its history now starts at its first push; `GiteaTimelineTest` tests it. See [the full account](pulls-squash-lands-unshown-revert.md).
