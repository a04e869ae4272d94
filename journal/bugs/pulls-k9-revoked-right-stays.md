# A right that was revoked on the code host lasted in a session

The manual admitted it, and a model reproduced it on Gitea 1.25.5.

**Cause.** The role was read once, and stored in a session of 12 hours.

**Fix.** The session holds the user's OAuth tokens, encrypted like its other fields. Each coordinator reads the rights with them again after 30 s, and refreshes an expired access token. If the host gives no answer, the request gets status 503.

**Rejected.** Reading the rights with the queue's own account: on Gitea it cannot see the members of a team to which it does not belong. Keeping the tokens on one coordinator: they would be lost with it.

**Tests.** `AccountVerifierTest`, `AuthenticatorTest.sessionFromTheCodeHostNeedsItsConfirmation`.

**Cost.** Two to four requests in 30 s for each active session and coordinator, and no such session works during an outage of the host. Gitea's tokens make a session longer than the 1,024 characters that the command line of release 0.4 accepts. A refresh token on GitHub works once, so after 8 hours a change of the coordinator needs a new sign-in. Sessions of release 0.4 keep their role until they expire.
