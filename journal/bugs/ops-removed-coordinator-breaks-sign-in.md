# Nobody could sign in after the first coordinator was removed

A model found it as a tester, on Gitea 1.25.5.

**Cause.** `code_host.public_url` defaults to the first coordinator's URL, and stayed after its removal. It then counted as a load balancer's, so sign-ins, webhooks and links used only that URL.

**Fix.** `ConfigEditor.setPeers` moves a `public_url` that names a removed coordinator to the first remaining one. That covers a removal, a replacement and a recovery. The manual says to repeat `connect` afterwards.

**Test:** `ClusterCommandTest.publicUrlMovesOnlyFromARemovedCoordinator`.
