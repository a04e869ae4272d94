# Leftovers in the checkout of a target command

A reused checkout of a target command could differ from a new one, so an unlanded tree could affect the graph of a later tree.
`TreeCheckoutTest` reproduces each case.

| Defect | Cause | Fix |
| --- | --- | --- |
| Files that a command had moved into a submodule's directory survived | Git does not clean that directory, and renaming a directory keeps the ctime of its files | Untrack the submodules and clean before the checkout |
| Files kept the line endings or encoding of an earlier tree | Git does not rewrite a file whose attributes changed | Recreate the checkout if a `.gitattributes` differs |
| A directory kept an extended attribute | Nothing looked for one | Recreate the checkout |
| An edited file was older than the cache, so a tool such as make would skip it | A renewal writes the cache again on the same tree, and only the tree was compared | Compare the cache's generation |

A worker's checkout already had the first three steps. Both now share `WorkingTrees`.
