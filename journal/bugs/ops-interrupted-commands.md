# Some killed operator commands could not be repeated

Found by a model, which read each command, and then killed it with `SIGKILL` before each of its renames and repeated it.

| Command | What an interruption left | Fix | Test |
| --- | --- | --- | --- |
| `cluster init`, `cluster up` | A partial directory that "already contains a cluster" | The file `creating` marks it. A repetition deletes its nodes, unless one has been started | `ClusterCommandTest.interruptedCreationIsRepeated`, `interruptedCreationIsKeptOnceANodeHasData` |
| `add-user` | A user whose token was never written, in only some users files | The token is written first. A name that only some files have gets a new token | `ClusterCommandTest.interruptedAdditionOfAUserIsRepeated` |
| `connect`, `disconnect` | Edited files beside running coordinators. The repetition saw no difference, and reported success without a restart | The file `reconfiguring` exists from the first edit until the restarts end | `ReconfigurationIT` |
| `connect` | A branch protection without its record. `disconnect` left it, and exited with status 0 | The file `connecting` exists during the requests. `disconnect` then reports that the settings need a check | `ClusterCommandTest.interruptedConnectionIsRecordedOnce` |

After the fixes:

| Commands | Method | Result |
| --- | --- | --- |
| `init`, `add-user`, `remove-user`, `add-worker`, `remove-worker`, the three steps of `rotate-token` | 48 kills, each on a fresh copy of a stopped cluster's directory | Every repetition gave the files of an uninterrupted run, apart from the secrets' values |
| `up`, `backup`, `add-coordinator`, `remove-coordinator`, `replace-coordinator`, `rotate-token begin`, `recover`, `down`, `restore` | On one running cluster, the Nth attempt was killed before its Nth rename or signal, until one completed | Each completed, and the cluster kept its change |
| `connect`, `disconnect` | Against Gitea, killed before each rename and before the first signal | Each repetition restarted the coordinator. This run found the missing record |

**What remains.** A kill leaves a private temporary file `.NUMBER.tmp`. The operator undoes a setting whose record is missing.

**Cost.** After an interrupted `connect`, the repetition restarts all coordinators at once.
