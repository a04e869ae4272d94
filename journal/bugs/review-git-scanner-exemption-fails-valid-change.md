# A scanner that skips a file type failed a valid change in its outage

Found by a model, as second reader of the fix in [bugs/git-scanner-outage-fails-valid-change.md](git-scanner-outage-fails-valid-change.md), which has the account.
