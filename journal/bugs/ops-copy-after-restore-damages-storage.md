# Copying a restored directory again damaged the storage

Found by a model, as tester. The restored state stays in the cluster's directory. A later copy of that directory, as after `connect`, overwrote the live `vote` and `incarnations`.

**Fix.** `restore` writes only files that never change, and the marker `restored`. The first start writes the other two, and keeps the marker under another name, so it recognizes a second copy.
A restored state that was copied over another state is refused. The manual now says to copy over the directories, not to replace them.

A staging directory beside `raft` would also work, but release 0.4 would start on it with an empty queue.

**Test.** `DamagedStorageTest.initialDirectoryCanBeCopiedAgainButNotOverAnotherState`.

**Cost.** Only release 0.5 can start a directory that it has restored. A downgrade needs the `restore` of the old release.
