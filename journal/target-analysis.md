# Target analysis

## Conflicts through new edges

B edits `Y`, A makes `X` depend on `Y`, and C edits `X`. On the union of the graphs B affects `X`, but B was accepted with `Y` alone.

| Option | Result |
| --- | --- |
| Give every graph edit all targets | C depends on A but still not on B, and with Bazel most changes edit the graph |
| Widen B's targets when A arrives | The planner and the checker assume fixed targets |
| Give C one of B's targets that `X` depends on | The next change would inherit that target from C, so a common library would serialize the queue until it drains |
| Give C one target that B *edits* and that `X` depends on | Chosen. The conflict ends with B |

Only the last was built. `DiffAnalysisTest` compares it with brute force on 300 random queues. A target that gains a path, or
receives a renamed file, gets an edge to the path's earlier owners. The first version applied those edges to later changes
but not to the change itself, which a test of both orders found.

## The command prints a graph

A command that prints affected targets cannot be combined across pending changes. With Bazel, an `rdeps` query also finds nothing
for a `BUILD` file and fails on a deleted file. Comparing the whole graph before and after has neither problem, and costs a full
query for each tree.

## Input variants

Of 23 variants of the documented targets file, 13 gave the expected graph. Ten were refused with the cause: seven renamed a target
but not the dependency on it, two were not YAML, and one was empty.

## Details that the manual omits (release 0.4)

Conflicts are computed on the union of the mainline's graph and the graphs of all pending changes. If B edits `Y`, then A makes
`X` depend on `Y`, and then C edits `X`, C depends on both. A change's targets can therefore include a dependency that a pending
change edits, and targets that do not exist in the tree being built. The build command must ignore names that it does not know.

## Exact rules and limits in release 0.6

### The targets file

The graph must name every real dependency, because changes that look independent are never built together. A symbolic link counts as a dependency on
its destination. The file may have up to 4 MiB.

### Ignored paths

List what no build reads, such as a changelog, under `ignored_paths`. An edit there affects the target `ignored:PATH`, which your build command must skip.
That target only orders the changes that edit the same entry, since they may not merge.

With the recipes below, put one pattern per line, such as `docs/**/*.png`, in `.mergeq/ignored-paths` instead.

### All targets

In these cases a change gets the target `*`, which conflicts with every change. `mergeq status ID` says why, and `mergeq statistics` lists the most common causes.

- The mainline has no targets file.
- The change modifies a path that belongs to no target, such as the targets file itself or the destination of a symbolic link outside all targets.
- It affects more than `limits.max_targets_per_change` targets.
- Its graph, or that of a pending change, is unknown. That happens if the mainline's graph is invalid, the target command fails, a change adds over 2,000 paths
  and dependencies, or it adds and deletes too many files for git to detect renames (about 1,000 each).

If a change turns out to affect more than it did at submission, for example after a revert on the mainline or with another target command, or if a conflicting change that adds a dependency overtakes it, it is built again on all targets
in its position, and so are the later changes with it. If that happens to three changes that were pending together, all that are as old get all targets.

A change can also gain a dependency only together with another change. If its build lacked an edit of that dependency, it is built again in its position. The third time, it gets all targets.

### Changes to the graph

A change that makes the graph invalid fails as `invalid_target_graph`, with the file and the line.

mergeq computes conflicts on the mainline's graph combined with the graphs of all pending changes. A build can therefore be given a target that
its tree does not have, and the build command must ignore such names.

### A target command

The command runs on a coordinator, in the same sandbox as a build, in a directory that holds one tree and no `.git`. The directories of git submodules are empty.
It runs for each submission and for each push of the lander, unless those leave its inputs alone. After a run, mergeq kills its processes, such as Bazel's server.
`$HOME` keeps only what runs on the mainline wrote. Every coordinator makes such a run within about a minute after an edit of an input has landed.

The recipes below need Python 3.9 or later, and the whole directory `recipes` at the same path on every node. Their builds report test results. If that path is not under `/opt`, add it with `--sandbox-read`.

### Inputs

A command that names its inputs is skipped for a change that touches none of them. The three recipes do so. Add this field to the graph:

```json
"inputs": {"contents": ["**/BUILD", "tools/graph"], "names": ["**/*.proto"]}
```

| Field | The command runs if a change |
| --- | --- |
| `contents` | Modifies, adds or deletes a matching file |
| `names` | Adds or deletes a matching file or directory. List what the command finds by a glob, or tests for existence. A rename counts as both |

`*` matches part of one name, and `**` any number of names. A pattern without them includes everything below it. The command also runs if a change touches:

- a path that belongs to no target, or a `.gitattributes`;
- a symbolic link, a path that one leads to, or a submodule;
- the top-level directory of a relative path in the command, such as `tools` for `tools/graph.sh`.

A graph is reused for at most 10 minutes, and not after a program with an absolute path in the command has been replaced. While a queue is in use, each coordinator renews the graph every
5 minutes, and logs a warning if it differs although the inputs are the same. After an idle hour, the first change waits for a run.

If your own script wraps a recipe and reads further files, add those to the inputs. Release 0.5 refuses the field, so the recipes print it only if `MERGEQ_ACCEPTS_INPUTS` is `1`,
which later coordinators set. To have a recipe run for every change, put `MERGEQ_ACCEPTS_INPUTS=0` before it.

### Bazel

`recipes/bazel` needs Bazel 7 or later on `PATH`, and is tested with 7.7.1. The Bazel package of conda-forge
writes into its own installation. Put a script before it on `PATH` that adds `--output_user_root="$HOME/bazel"` and
`--install_base=DIRECTORY`, with the directory that `bazel info install_base` prints outside the sandbox.

Each rule becomes a target that has its source files and its `BUILD` file. It depends on every label in its attributes, also through other repositories, on the
package groups of its visibility, and on the workspace's toolchains, its platforms and the labels in `.bazelrc`, `WORKSPACE`, `MODULE.bazel` and the files that it includes. The query therefore fetches the repositories that
your `BUILD` files and their rules name. Every change affects a rule with an input that Bazel cannot load, through the target `unknown-input`. Every build includes the rules inside git submodules.

An edit of a `.bzl` file, a patch, a file in the root directory or one that `WORKSPACE`, `MODULE.bazel` or `.bazelrc` names affects all targets.
So does one that is named in a file that the first two load or include. If your repository rules
read other files, add them to `is_global_file` in the script.

The inputs are those files and the `BUILD` files. Any added or deleted file runs the command too, because it may match a glob. So does every change while the graph has `unknown-input`.

### Maven and npm

With `recipes/maven.py` or `recipes/npm.py`, each module or
workspace becomes a target that is named after its directory. Files outside them, such as the root `pom.xml` or
`package-lock.json`, affect every target.

| Recipe | Dependencies | `build [ARGUMENT...]` runs |
| --- | --- | --- |
| `maven.py` | Every module that a POM or its parents name as a parent, a dependency, an import or a plugin, or in a setting by coordinates or a path, also through properties | `mvn verify`, or `./mvnw verify`, on the affected modules, the aggregators above them, and their dependencies |
| `npm.py` | The workspaces that a workspace or the root reaches in `package.json` and the lockfile, also through `file:` paths and installed packages | `npm ci`, the `build` scripts in dependency order, and the `test` scripts of the affected workspaces |

- The inputs of `npm.py` are the manifests, the lockfile and `.npmrc`. Those of `maven.py` are the POMs, `.mvn`, JAR files and the files that activate a profile. With a parent from a Maven
  repository, any added or deleted file runs the command. Every change does if Maven cannot resolve a module, or with an extension that `maven_inputs.py` does not list as harmless.
- A dependency or parent from a Maven repository can depend on a module. To find out, `maven.py targets [ARGUMENT...]` runs `dependency:tree` and `help:effective-pom`, so the coordinators
  need Maven and its repositories. A module that Maven cannot resolve depends on all others, which the command prints when you run it yourself.
- If a plugin from a Maven repository uses a module, list that module in the plugin's `<dependencies>`. A module in a git submodule makes the graph unknown.
- If the root `package.json` has a `build` or `test` script, the root is the target `.`. It depends on every workspace, so all changes conflict. To avoid that, move
  the root's code into a workspace. A script that is only `npm run build --workspaces` or `npm test --workspaces` does not count.
  The root's script runs after those of the workspaces, except those that depend on the root. It runs first if it runs theirs after a step of its own, such as `prebuild`.
