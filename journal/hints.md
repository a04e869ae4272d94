# Hints from the errors of a build

A failure that revealed its cause would lower p99 on `mixed` by a quarter. Compilers name files, so a build may report them.

## Where the matching runs
The worker has the commits, so it matches, and only up to 8 change ids are replicated. Replicating the paths would put up to 64 KiB
per failure in the log. A coordinator of release 0.3 does not decode the field, so the state machine drops it below rules version 3.
Changes that landed before the build are not matched: the planner cannot act on them, and it would need a walk of the mainline.

## Ranking
`benchmarks/run hints` plants 8 kinds of compile error among 12 pending changes, in three orders. The project is generated.

1. **Lines and files.** `git blame` finds the change that wrote a named line, and the recipe turns the classes in a message into
   file names. In the 7 trials that were run, the first hint was planted every time, but the other change of the pair was missing
   in 2 and last of 6 in 1. For a changed return type or a new checked exception, javac names no declaration.
2. **Also identifiers.** `git log -G` finds the changes that edited an identifier of the named line. The other changes of the
   benchmark were made to use the same names, because the search would otherwise have had no false matches. The two versions
   therefore have no paired comparison. This one was kept.

| Conflict | Trials | First hint is planted | The planted changes come first | All are among the hints |
| --- | --- | --- | --- | --- |
| Between two pending changes | 16 | 16 | 12 | 15 |
| Between a pending change and the mainline | 8 | 4 | 4 | 6 |

The 16 ran on a cluster, at about a minute each on four cores, most of it for the builds that pass before the failure. That run was
stopped there. The other 8 ran as one build each on a worker, with the planted change as the head.

A later run completed all 24 trials on a cluster, with seed 1. The first hint was planted in 24, and every planted change was hinted in 23.

In a pair, the first hint is the change that added the use, whether it is the earlier or the later one. The misses are declarations
whose file or identifier several other changes edit too. Searching only removed lines should separate those, and is untried.
Hints after the second are mostly wrong.

## Details that the manual omits (release 0.4)

The worker compares the first 200 locations with the head and the changes that the build assumes to land, and reports up to 8 of those
changes as *hints*, in this order:

1. Changes that wrote a named line.
2. Changes that edited a rare identifier of a named line, or modified a file that is named without a line. Both find the declaration
   that an error refers to.
3. Changes that modified a named file, if the named line comes from the mainline.

`mergeq explain` and the web page show the hints, and the event log has them as `hinted_changes`. The planner uses the first two to
choose builds. They are never evidence for a verdict,
so a wrong hint cannot fail or land a change. A change that landed before the build started is never a hint.

## Exact rules and limits in release 0.6

### Hints

A failed build may write the locations of its errors to `MERGEQ_ERROR_LOCATIONS_FILE`, one `PATH` or `PATH:LINE` per line. A path may be absolute, relative,
or only the last components. The recipes do this for you.

```sh
make >build.log 2>&1 || { grep -oE '^[^ :]+:[0-9]+' build.log >"$MERGEQ_ERROR_LOCATIONS_FILE" || true; cat build.log; exit 1; }
```

From the first 200 locations, the worker finds up to 8 changes in the build that edited that code. `mergeq explain` shows these *hints*, and the planner uses them to
choose builds. A wrong hint cannot fail or land a change.
