# Caches that unlanded code cannot alter

## Problem

All builds of a worker shared one writable `$HOME`, and all runs of the target command shared one sandbox. A rejected change could leave
a file that let a later defect land, a `git config --global` that failed a valid change, or an `.npmrc` that corrupted later target
graphs. `BuildIsolationTest` and `TargetCommandIsolationTest` hold these cases.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Problem |
| --- | --- |
| An empty `$HOME` for each build | Every build is cold |
| A copy of the cache for each build | Its cost follows the cache's size. With hard links, a write in place reaches the original |
| Extra builds of the mainline that fill the cache | They use processors outside the budget, on each of 1,000 workers |
| One cache per worker, into which all landed layers merge | Some build always has it mounted, and mixing two builds' files can corrupt a database or a clone |
| The same checkout path in every slot, so that slots can share Bazel's output base | Make would take another slot's newer object file for up to date |
| An overlay per build, merged into its slot's cache once its code has landed | Chosen. A merge costs only what the build wrote |

- Debian 12 has bubblewrap 0.8 without its security updates, and that cannot mount overlays. `unshare` mounts it before `bwrap` starts.
- A layer has landed when each file version that it adds to the mainline has been on the mainline. Trailers would have been simpler, but
  change ids can be reused after a restore.
- A build also reads the layers of its own dependencies. Otherwise a deep queue would always build on a cache that is several builds old.
- An overlay cannot copy up a file whose group is not mapped, so the cache's directory drops an inherited set-group-ID bit.
- `git clean` leaves named pipes, a `.git` and changed modes in a checkout. Every file whose `ctime` changed is now deleted. A default ACL
  on a tracked directory still survives.

## Cost

`benchmarks/run build-caches --baseline PROGRAM` compares with release 0.3 on two slots, with a cache of over 300 MB in 30,000 files. The
figures are the mean slot times of three alternating rounds in milliseconds, on four cores of a busy machine.

| Tool | Variant | Release 0.3 | With layers | Ratio |
| --- | --- | --- | --- | --- |
| Maven | | 3,719, 3,800, 4,436 | 3,896, 3,711, 4,331 | 1.00 |
| Bazel | | 7,029, 6,845, 7,251 | 7,478, 6,343, 7,358 | 1.00 |
| Make with ccache | Slots share nothing | 1,162, 1,485, 947 | 1,591, 1,383, 1,662 | 1.29 |
| Make with ccache | Slots exchange ccache's entries | 1,275, 1,132, 1,064 | 1,500, 1,311, 1,373 | 1.21 |
| Make with ccache | They exchange only new entries (kept) | 1,334, 1,216, 1,102 | 1,678, 1,404, 1,734 | 1.32 |

The three variants differ by less than their rounds do, so that exchange of hard links had no established gain, and it was removed.

A profile showed the cause: a build compiled 1.8 files on average, against 1.1 in release 0.3, because it could not use what a concurrent build
of its dependency was compiling. In the quieter of two rounds, the time outside the command was equal. Mounting a running build's layer is undefined for an
overlay. So each build now writes its new entries to a plain directory, which others read as ccache's remote storage if its code has
landed or is among their dependencies. Three runs of two alternating rounds on four cores gave ratios of 1.06, 1.03 and 0.99. They include
the overlaps of [build-start.md](build-start.md). The cost is that the variable overrides `remote_storage` in `ccache.conf`.

A cold build that writes
30,000 files took 13 to 15 s instead of 9 to 10 s.

The target command now starts a build tool's server again after each unlanded tree. That cost has not been measured on a large workspace.

## Cached test results

With warm caches, a test that depends on a deleted file outside the repository still passed under Bazel, and under Make with a stamp file in
`$HOME`. `CachedTestResultsIT` shows both. So did one manual trial of Maven's build cache extension 1.2.0, until `skipCache` was set.
An empty `$HOME` for checks of the mainline would cover every tool, but not a remote cache. A
cold check could also exceed the timeout, or pass where a landed change has damaged the cache and every other build fails. Checks therefore
keep the cache, and get a new checkout and a setting for each of Bazel and Maven.

## Exact rules and limits in release 0.6

### Caches

A build finds in `$HOME` what earlier passed builds wrote there, such as `~/.m2`, but only if their code has landed or is among its own dependencies.
Each branch of each repository has its own caches. So an untested change cannot corrupt another's cache, and each slot's builds start cold until one of them has landed.

`$HOME` is an overlay file system over `caches/` in the worker's data directory, which must be on a local file system such as ext4 or XFS.

- Allow disk space for one cache per slot, plus what nine builds write.
- A build whose changes modify over about 5,000 files adds nothing to the cache. Over about 12,000, it reports no failed targets or hints either.
- With ccache 4.7 or later, a build also gets what other slots have compiled for landed code, or are compiling for its dependencies.
  mergeq sets `CCACHE_REMOTE_STORAGE` for that, so name your own remote storage in that variable, not in `ccache.conf`.
- The cache survives a restart of the worker, but not a reboot or a move of the data directory. To delete `caches/` or a data directory, wait until no build runs, and first run `chmod -R u+rwX` on it.
- Renaming a directory from an earlier build fails with `EXDEV`, as between file systems. `mv` still works.

### Cached test results

A cached pass would hide that something outside the repository has broken the mainline. A check of the mainline therefore
runs its tests again:

| Tool | What mergeq does for a check |
| --- | --- |
| Make, and others that compare modification times | Writes every file of the checkout again |
| Bazel | Adds `test --nocache_test_results` to `~/.bazelrc` |
| Maven | Adds `-Dmaven.build.cache.skipCache=true` to `MAVEN_OPTS` in `~/.mavenrc`, for the build cache extension |
| Go | Adds a unique setting to `GODEBUG`, which Go ignores except in the key of a test result |
| Gradle | Adds a script to `~/.gradle/init.d` that marks every test task as out of date |
| Others | Nothing. Turn their result cache off in your command when `MERGEQ_CHANGE_ID` is empty |

A check also has that Maven option in `MAVEN_OPTS` and `-count=1` in `GOFLAGS`, unless you add the variable or a file of the checkout names it.
It leaves a variable unset for which the project or the command has a default, as in `GODEBUG ?= x` or `${GOFLAGS:-x}`. If that leaves neither Go variable, pass `-count=1` yourself in a check.
If builds share their `$HOME`, as without a sandbox, a check gets a `$HOME` and a `GRADLE_USER_HOME` that hold these settings and links to everything else.
