# The npm recipe built the root after a workspace that needs it

Found by a model, as a tester. A workspace depended on the root with `file:..`, or on the output of the root's `prebuild`. Every build failed on a healthy mainline.

The recipe always ran the root's script last. A workspace that reaches the root now follows it, and a root script that runs those of all workspaces after a step of its own runs first.
Running every delegating root first was not built, because npm runs workspaces in the order of their declaration, which can differ from that of their dependencies.

Test: `RecipesIT.npmBuildsTheRootBeforeAWorkspaceThatNeedsIt`.
