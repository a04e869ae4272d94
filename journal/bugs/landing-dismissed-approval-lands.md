# A dismissed approval landed

A model found it. It was dismissed while the lander waited for the target command, and Gitea sends no webhook for that.

**Cause.** The last check preceded the preparation of the intent.

**Fix.** The members are checked again directly before the intent. See [the options](../approvals-and-bases.md).

**Cost.** One more read of the members if the preparation takes over 1 s.

**Tests.** `LandingCheckTest`.
