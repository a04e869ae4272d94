# `repositories: []` granted the cluster's own repository

Found by a model, as a tester, on real processes. An edit that withdrew a user's last repository gave that user another.

**Cause.** An empty list was read like an absent field.

**Fix.** Only an absent field has the default. Refusing the file would have kept the withdrawn right in force. In the other lists of the configuration, an empty list grants nothing more than a longer one.

**Cost.** A user with an empty list loses the cluster's own repository at the upgrade.

**Test.** `CredentialsTest.emptyListOfRepositoriesGrantsNothingAlsoAfterARewrite`.
