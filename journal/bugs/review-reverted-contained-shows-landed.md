# A contained pull request showed as landed after its revert

Found by a model, as second reader of the fix in [bugs/pulls-contained-stays-open.md](pulls-contained-stays-open.md), which has the account.
