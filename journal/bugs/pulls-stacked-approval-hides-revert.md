# A stacked approval hid a revert

A model found it as a tester, on Gitea 1.25.5.

The diff against the parent's branch included commits of the mainline, which cancelled the child's edits. See [the full account](pulls-squash-lands-unshown-revert.md).
