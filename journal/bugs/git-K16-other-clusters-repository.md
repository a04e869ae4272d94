# A cluster landed in another cluster's repository

Found by a model, as tester. See [bugs/ops-K20-two-landers.md](ops-K20-two-landers.md).
