# A cluster landed in another cluster's repository

Found by a model, as tester. See [bug-ops-K20-two-landers.md](bug-ops-K20-two-landers.md).
