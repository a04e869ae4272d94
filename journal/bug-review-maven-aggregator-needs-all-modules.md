# A Maven aggregator failed partial builds

Found by a model, as second reader of the fix in [bug-clients-maven-wildcard-path-missed.md](bug-clients-maven-wildcard-path-missed.md), which has the account.
