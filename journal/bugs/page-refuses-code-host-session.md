# The page refused every session from Gitea

A model found it with the first test of the sign-in in a real browser, on Gitea 1.25.5. After the authorization, the page showed its sign-in form again, without a message.

**Cause.** It was a regression of [pulls-k9-revoked-right-stays](pulls-k9-revoked-right-stays.md), in no release. A session now holds the user's OAuth tokens. The limit for tokens rose to 4,096 characters, but the page kept its own of 2,048.

**Fix.** The page has the same limit. **Test:** `SignInIT.signInEndsOnThePageWhereItBeganEvenWithoutTheFirstCoordinator`, which failed without it.
