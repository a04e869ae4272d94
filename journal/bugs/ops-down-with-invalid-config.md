# `cluster down` stopped nothing if one file was invalid

A model found it as a tester.

**Cause.** The command loaded every configuration to find the data directories, whose locks name the processes. An invalid users file or `client.yaml` failed it too, and after an edit of `data_directory` it missed that node.

**Fix.** `ClusterStopper` also finds a node by its default data directory and by the arguments with which `cluster up` starts it. It names each invalid file and exits with status 0.
A file with the process id was not chosen, because nodes that an earlier release started have none.

**Test.** `ClusterLifecycleIT.downStopsNodesWhoseFilesHaveBecomeInvalid`.
