# A Maven aggregator failed partial builds

Found by a model, as second reader of the fix in [bugs/clients-maven-wildcard-path-missed.md](clients-maven-wildcard-path-missed.md), which has the account.
