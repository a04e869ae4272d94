# `exit` with an operand that is no number passed the build

Found by a model, as second reader of the fix in [bug-builds-rewritten-command-differs.md](bug-builds-rewritten-command-differs.md), which has the account.
