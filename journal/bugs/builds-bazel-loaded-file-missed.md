# The Bazel recipe missed the files that a loaded or included file names

A model, as tester, gave the lead for `include()`. `load()` had the same fault: on a real cluster, an edit of a lockfile that a macro of `WORKSPACE` passes to a repository rule affected only its `filegroup`, landed, and broke the mainline.

**Cause.** Only `WORKSPACE` and `MODULE.bazel` themselves were searched for labels.

**Fix.** The search follows included and `.bzl` files transitively, also by relative labels. An included file counts like `MODULE.bazel`. In a `.bzl` file only files count, because a repository rule
cannot use a rule's output, and a label in a comment would make all changes conflict.

**Test.** `BazelRecipeIT.findsTheInputsOfIncludedAndLoadedRepositoryFiles`. It runs with Bzlmod off, which needs a registry, so Bazel itself did not evaluate the `include()`.

**Cost.** An edit of such a file affects all targets.

Another lead was that Bazel before 6.4 lacks `--noconsistent_labels`. With 6.0.0 both scripts fail on that option, and `build.sh` of release 0.4 already failed on another. No result is wrong, and the manual now requires Bazel 7.
