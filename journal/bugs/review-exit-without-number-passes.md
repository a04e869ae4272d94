# `exit` with an operand that is no number passed the build

Found by a model, as second reader of the fix in [bugs/builds-rewritten-command-differs.md](builds-rewritten-command-differs.md), which has the account.
