# A rotation disconnected the users file

Found by a model, as tester. See [bugs/ops-rotate-token-moves-data-directory.md](ops-rotate-token-moves-data-directory.md).
