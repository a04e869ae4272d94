# Options for `query` in `.bazelrc` hid dependencies

A model, as tester, added `query --noimplicit_deps`, and a broken tool landed. With `query --output=label_kind`, the build script matched no target and built nothing.

Both scripts inherited those options. They now pass each option on which the content or form of their queries depends. Ignoring the rc files was rejected, because they also say how to load the workspace.

**Test.** Every workspace of `BazelRecipeIT` has such options.
