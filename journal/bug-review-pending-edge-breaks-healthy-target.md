# A pending dependency makes a healthy target count as broken (open)

Found by a model, as second reader of the fix in [bug-verdict-new-target-check-is-empty.md](bug-verdict-new-target-check-is-empty.md), which has the account.
