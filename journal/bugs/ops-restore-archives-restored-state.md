# A restore archived the state that it had just written

Found by a model, as tester. With one absolute `data_directory` in every file, `restore` reported success and the cluster started empty.

**Cause.** It created the first coordinator's storage inside the loop that archives all of them, and nothing marked the new cluster as needing state.

**Fix.** It archives first, and prints where the state is. The new cluster id starts with `restored-`, and such a cluster does not serve while every log is empty. A prefix needs no new field, and reaches every copy of the configuration that can join. A file `started-ID` beside `raft` has the same effect for any cluster that has run.

**Tests.** `RecoveryIT.restoreKeepsItsStateIfTheCoordinatorsHaveTheSameDataDirectory`, `DamagedStorageTest.clusterThatRequiresStateDoesNotStartEmpty`. The script passes.

**Cost.** The id of a restored cluster is no longer a UUID.
