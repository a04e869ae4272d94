# Assumptions about git

Every git command of the product was read against the source and manual of git 2.39.5, and the manual of the development branch
after 2.98. The unit tests of the `git` module, of landing and of the worker's executor pass with git 2.39.5 and 2.56.0. No hosted service was tried.

## Mismatches, all fixed

| Assumption | What git does | Fix and test |
| --- | --- | --- |
| Exit status 0 of `merge-tree` means a correct tree | `merge-ort.c` ignores the result of `parse_tree`, so an unreadable root tree is empty | [Any error line throws](mirror-repair.md); `MirrorRepairTest` |
| The time of the temporary merge commit does not matter | The search for merge bases goes newest first, so time 0 made it read all history. With 300,000 commits and no commit graph, a merge took 1.80, 1.45 and 1.76 s; with a future time, 5, 5 and 4 ms. The benchmarks have almost no history, and missed it | A time in 2096; `ChangeApplierTest.mergeReadsNoOldHistory` |
| Nor does the time of the fence | `revision.c`, `still_interesting`: the walk continues while a pushed commit is queued. On the same history a push took 3.59, 2.53 and 2.79 s; with the current time, 56, 51 and 44 ms | The intent's time. Old fences are still recognized; `LandingIntentTest` |
| A hook's refusal is about the commits unless it has a known phrase | `receive-pack.c` reports only `hook declined` | See below; `RemoteFaultTest` |
| Any commit can be fetched by its id | Only in protocol 2, which a server that drops `GIT_PROTOCOL` does not speak. The fetch of an older mainline commit then failed and updated no ref | Fetch the mainline, then what is still missing; `MirrorTest` |
| Exit status 0 of `fetch` means updated refs | From a shallow remote it warns and keeps the old value, which in a reused ref is another branch | An error; `MirrorTest` |
| A failed fetch of the old tip means a rewrite | An outage or a damaged mirror fails it too | The mainline must be fetchable before that is concluded; `MainlineInspectorTest` |
| Target analysis sees the renames that a merge follows | `diff.c` stops at 1,000 files with a warning, and `merge-ort.c` at 7,000 | Such a change affects all targets; `TargetAnalyzerTest` |
| The user's configuration affects only the transport | A fetch starts `gc`, and `gc.pruneExpire=now` deletes commits fetched by id. Newer versions also read hooks from the configuration | Settings in the mirror, and `push --no-verify`; `MirrorTest` for pruning |
| Every mirror collects garbage | Followers fetched mostly with `--no-auto-maintenance`, and `gc.c` skips silently after a stale `maintenance.lock` | Followers fetch the mainline; locks are deleted at start; `MirrorRepairTest` for the lock |
| `git init --bare` gives SHA-1, ref files and a repository that git discovers | `BreakingChanges` announces other defaults for all three | The mirror is written directly, and `GIT_DIR` is set |

## A hook that blocks the whole branch

| Option | Result |
| --- | --- |
| More phrases | Never complete |
| Call it an outage once several changes are declined alike | Fails a change that is alone in the queue, and stalls on several bad ones |
| `push --dry-run` | Runs no hook |
| Push an empty commit in an atomic push that cannot succeed | Chosen |

`execute_commands_atomic` runs every hook before it commits the transaction, and a transaction cannot create both `x` and
`x/conflict`. Some hooks decline an empty commit for a reason of its own, so only an equal message counts as a block. A hook that
declines a bad change and an empty commit with the same words makes the queue wait until that change is cancelled. A block
whose wording varies beyond numbers and ids still fails changes.

## Assumptions that hold

| Assumption | Source |
| --- | --- |
| `merge-tree` exits with 1 for a conflict. It also does for an unknown commit, which the empty output distinguishes | `git-merge-tree(1)`, `builtin/merge-tree.c` |
| A commit whose parents are the bases selects those bases, and several are merged recursively | `real_merge` |
| Two updates of one submodule conflict without an error line | Run with both versions |
| A bare repository reads no `.gitattributes`. Some later versions read those of `HEAD`, which is unborn in a mirror | `attr.c`, release notes of 2.45.3 |
| `--force-with-lease=REF:` requires that the ref is absent, and a lease permits an update that is no fast-forward | `git-push(1)`, `set_ref_status_for_push` |
| `--atomic` fails without the server's support, and one stale lease stops the whole push | `send-pack.c` |
| `fetch` updates a ref only after a connectivity check, even if the commit was already present | `builtin/fetch.c`, `connected.c` |
| `rev-list --objects --not MAINLINE` is that same check. It does not read blobs | `connected.c` |
| `merge-base` exits with 1 for no base or no ancestor | `builtin/merge-base.c` |
| `checkout` exits with 1 if a blob is missing | Run with both versions |
| Packs and their indexes are synced; loose objects and refs are not | `cache.h`, `FSYNC_COMPONENTS_DEFAULT` |
| `ls-remote` matches the ends of names, so its output is compared by full name | `builtin/ls-remote.c` |
| Arguments fit: users' text goes to standard input, and 5,000 commit ids take 205 KB of the usual 2 MiB | Our code |

## Limits that remain

- A lease is not checked for a ref that already has the new value. If the mainline is rewound to exactly an intent's base while
  a deposed leader is between reading the refs and pushing, its push restores the landed commits, once.
- `ls-remote` filters on the client, and `push` also receives every ref. Each landing therefore transfers the remote's whole
  ref list three times.
- Messages that are neither UTF-8 nor labelled with their encoding land with replacement characters.
