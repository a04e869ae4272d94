# A contained pull request showed as landed after its revert

Found by a model, as second reader of the fix in [bug-pulls-contained-stays-open.md](bug-pulls-contained-stays-open.md), which has the account.
