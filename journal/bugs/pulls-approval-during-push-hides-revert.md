# An approval during a slow push hid a revert

A model found it in a review of the first fix, on Gitea 1.25.5.

The landing's committer time precedes its push. The time of its verdict now decides; `ApprovedDiffTest` tests it. See [the full account](pulls-squash-lands-unshown-revert.md).
