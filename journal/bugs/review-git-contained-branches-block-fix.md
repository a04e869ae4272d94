# Two contained branches blocked the successor of their container

Found by a model, as second reader of the fix in [bugs/k37-contained-branch-fails.md](k37-contained-branch-fails.md), which has the account.
