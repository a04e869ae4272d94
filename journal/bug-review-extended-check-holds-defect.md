# A check with added dependencies timed out, and a defective change stayed held

Found by a model, as second reader of the fix in [bug-verdict-new-target-check-is-empty.md](bug-verdict-new-target-check-is-empty.md), which has the account.
