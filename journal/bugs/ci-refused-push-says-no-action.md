# A protection's refusal said "No action is needed"

A model found it. A backport could not land on a new release branch until `connect` ran again, which no message named.

**Cause.** Every isolated refusal counted as the change's own.

**Fix.** The refusals that Gitea and GitHub give an unlisted account name the operator and `mergeq connect`. GitHub's text is from memory, and a hook that refuses everything still counts as the change's own.

**Cost.** None.

**Tests.** `ExplanationRoutesTest.namesTheOperatorIfAProtectionRefusesTheAccount`.
