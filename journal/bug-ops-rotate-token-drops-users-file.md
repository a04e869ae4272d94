# A rotation disconnected the users file

Found by a model, as tester. See [bug-ops-rotate-token-moves-data-directory.md](bug-ops-rotate-token-moves-data-directory.md).
