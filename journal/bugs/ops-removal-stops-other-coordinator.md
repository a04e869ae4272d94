# `replace-coordinator` stopped a healthy coordinator

Found by a model, as tester. All machines had the same `data_directory`, and the command stopped the process that ran on the operator's machine.

**Cause.** The owner of a data directory counted as every node with that path.

**Fix.** Nodes that share a path are meant for different machines, so no local process counts as one of them, and `cluster up` refuses them. `restore` still refuses any owner. On a local cluster, `add-coordinator` gives the new node its own directory.

**Test.** `ClusterCommandTest.processOnASharedDataDirectoryBelongsToNoNode`.
