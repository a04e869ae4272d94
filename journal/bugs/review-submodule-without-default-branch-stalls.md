# A submodule whose server has no default branch counted as an outage

Found by a model, as second reader of the fix in [bugs/clients-submodule-lfsconfig-not-landed.md](clients-submodule-lfsconfig-not-landed.md), which has the account.
