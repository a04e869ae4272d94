# A check with added dependencies timed out, and a defective change stayed held

Found by a model, as second reader of the fix in [bugs/verdict-new-target-check-is-empty.md](verdict-new-target-check-is-empty.md), which has the account.
