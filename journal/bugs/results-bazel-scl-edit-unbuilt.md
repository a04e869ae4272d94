# An edit of a loaded `.scl` file landed without a build of its users

A model found it as a tester. The change got only the `filegroup` that globs the file.

**Cause.** The list of suffixes of files without an owner lacked `.scl`.

**Fix.** Every file that the query's `<load>` elements name has no owner. Bazel does not print the loads of repository files, so those are followed for both suffixes.

**Cost.** None.

**Test.** `BazelRecipeIT.loadedFileAffectsAllTargets`, `RecipeDifferentialIT`.
