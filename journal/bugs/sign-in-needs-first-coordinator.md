# Signing in needed the first coordinator

A model found it while it tested the web page.

**Cause.** Every sign-in continued and ended at `--public-url`, which defaults to the first coordinator.

**Fix.** It ends at the coordinator where it began. If the public one accepts no connection, the callback is at that coordinator too. The public URL stays the first choice, because existing OAuth applications have no other redirect URI. **Tests:** `SignInUrlsTest`, and `SignInIT` in a browser, with Gitea and a killed first coordinator.

**Cost.** The application needs each coordinator's redirect URI for the fallback.
