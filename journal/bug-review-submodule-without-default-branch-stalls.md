# A submodule whose server has no default branch counted as an outage

Found by a model, as second reader of the fix in [bug-clients-submodule-lfsconfig-not-landed.md](bug-clients-submodule-lfsconfig-not-landed.md), which has the account.
