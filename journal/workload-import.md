# Importing git histories

## The dependency count
An import needs a measure of overlap that does not depend on the policy. On one seed of `peak`, the earlier changes that
share a target number 11.0 within the mean build duration, 14.7 within the longest, and 12.8 if they are pending under
the oracle. The last needs no window, so the command uses it.

## Granularity
Directory depth has too few values to reach a requested count. The importer instead splits each directory that more
than K commits change, and bisects K. These are the counts reached for a request of 13, over three ranges of about 7,200
commits each:

| Repository | Count |
| --- | --- |
| rails/rails | 13.0 |
| golang/go | 12.9 to 13.3 |
| SerenityOS/serenity | 12.8 to 15.2 |
| quarkusio/quarkus | 13.7 to 20.2, with over 20,000 targets |
| quarkusio/quarkus with `--exclude ^bom/` | 13.0 to 13.2, with about 1,000 targets |

No split helps when many commits change the same file, such as a list of dependency versions.

## Arrivals
Scaling all gaps by one factor would turn a busy quarter into an hour of overload, and Poisson arrivals would separate
the related commits that arrive together. Neither was built. The importer anchors every 100th commit, about five minutes
at peak, to a Poisson process. Other block sizes are unmeasured.

## Stacks
A stacked change has all targets of its parent, so stacks raise the lowest dependency count that splitting can reach. These are the
counts for a request of 13, on the newest 7,232 commits:

| Repository | Stacks of up to 8 | Up to 3, excluding `\.(md\|txt\|lock\|num)$\|build\.info$` |
| --- | --- | --- |
| FFmpeg/FFmpeg | 14.5 | |
| golang/go | 13.0 | |
| neovim/neovim | 29.4 | 18.4 |
| openssl/openssl | 22.1 | 13.0 |
| rails/rails | 37.6 | 13.0 |
| SerenityOS/serenity | 28.1 | 13.0 |

A request of 40 with stacks of up to 8 gives 39.9 to 44.5 on all six.

## The built-in package graph
The graph is fixed, and its seed decides how wide the popular packages are. Over eight seeds, `layered` had 6.6 to 7.9 targets per
change and 12.1 to 13.7 overlapping changes among the previous 400. The reference generator has 7.7 and 12.6. Seed 1 has 7.4 and 12.5.

## Real target graphs
Directories hide the nesting that makes real queues hard, so the import can read the graph of a targets file or command.

- One graph per commit would need a checkout and a run of the command for each of 6,000 commits. It was not built. The import uses the
  checked-out graph, and ignores paths that have neither an owner nor a file any more. Treated as the queue treats an unowned path, every
  commit in a module that has since moved would affect all targets.
- One real repository cannot supply 1,200 changes an hour with 13 dependencies each: a change in trino affects 74 of its 111 modules on
  average. Splitting modules, as for directories, would discard the graph. The import instead gives consecutive parts of the history to independent
  copies, which keeps the closures and the related commits. A request of 13.5 needs 31 to 41 copies, and gives 13.0 to 14.0 over 25 seeds.

| Repository | Modules | Targets per change | Defects | Conflicts | Prerequisites | Flakes | One-build reference, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| trinodb/trino f7cd6c16f99 | 111 | 74 | 6.3% | 0.76% | 0.86% | 3.5% | 44.1 |
| apache/shardingsphere 5bd414449bc | 448 | 129 | 7.1% | 0.82% | 1.03% | 4.4% | 43.1 |
| netty/netty 5d67df637d | 65 | 43 | 5.7% | 0.53% | 0.91% | 2.8% | 41.7 |
| babel/babel ee1ab716b9 | 160 | 132 | 8.0% | 0.61% | 0.68% | 5.1% | 43.1 |
| jestjs/jest fcf9f06f8c (4.4 hours) | 70 | 49 | 5.7% | 0.41% | 0.54% | 2.9% | 42.7 |
| `mixed` | 800 to 3,250 | 11 | 3.1% | 1.00% | 0.82% | 1.3% | 40.9 |

The imports are means of 5 seeds with `--load mixed --changes-per-hour 1200 --hours 5 --mean-dependencies 13.5`, excluding
`^\.|^docs/|^website/|\.md$`. `mixed` scales defects and flakes with the number of targets, so the imports fail two to four times as often as it does.

## Details that the manual omits (release 0.4)

The command reads the newest commits that fill `--hours` at the given rate, up to `--revision`. It follows first
parents, so a merged branch is one change, by the author of its merge commit.
A shorter history gives a shorter workload.

By default a change's targets are the directories of its files, without reverse dependencies. Arrival times are rescaled to the given rate in
groups of 100 commits, which removes nights and holidays but preserves bursts. Durations, defects and flakes are drawn as for `--load`, by default `peak`.
With `--max-stack-length N`, up to N consecutive commits of one author form a stack.

The command prints the *mean dependency count*: how many earlier changes share a target with a change and are still
pending when it is submitted, if every change took one build. It is about 13 for `peak`. With `--mean-dependencies N`,
the most changed directories are split into their subdirectories and files until the count is closest to N. If even
single files give more than N, `--exclude` the files that most commits change.

## Exact rules and limits in release 0.6

### Import a git history

The command reads as many of the newest commits as fill `--hours` at that rate; a merged branch is one change. It removes nights and holidays, but keeps bursts.
A change's targets are the directories of its files. Durations, defects and flakes are drawn as for the profile `--load`.

It prints the *mean dependency count*: how many earlier conflicting changes are pending at a submission. That is about 13 for `peak`. `--mean-dependencies N`
splits the busiest directories until the count is near N. If that is not enough, `--exclude` the files that most commits change.

### With the target graph

`--targets-file FILE` or `--target-command COMMAND` uses the repository's current target graph for the whole history.
The command runs once, without a sandbox.

```sh
./mergeq workload import ~/monorepo --target-command '/opt/mergeq/recipes/maven.py targets' --load mixed \
  --changes-per-hour 300 --exclude '^docs/' --seeds 1-10 --output 'ours-{seed}.jsonl.gz'
```

A file that no target has affects every target, unless it has since been deleted. With a graph, `--mean-dependencies N` models a larger organization by dividing
the history among up to 127 independent copies of the repository.
