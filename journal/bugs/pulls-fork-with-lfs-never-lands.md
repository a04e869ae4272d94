# A fork's LFS file could never land

A model found it as a tester, on Gitea 1.25.5.

Workers download only from the queue's repository, which now gets the objects first. See [the full account](pulls-fork-lfs-history-lost.md).
