# The hold of a contained branch broke the client of release 0.4

Found by a model, as second reader of the fix in [bugs/k37-contained-branch-fails.md](k37-contained-branch-fails.md), which has the account.
