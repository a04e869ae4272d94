# No build with a Git LFS file started after a rename of the repository

A model saw a fork's pull request hang on Gitea 1.25.5. The fork did not matter: the workers retried their checkouts.

**Cause.** Gitea redirects git's requests for the former name, but not those of Git LFS, which derives its URL from the configured remote.

**Fix.** After an error of Git LFS, the worker asks git where the remote redirects, and repeats the checkout with that URL. `.lfsconfig` and `lfs.url` still come first, and the URL's credentials go only to its own host.

**Test.** `CheckoutContentTest.fetchesLfsFilesFromTheNewUrlOfARenamedRepository`. **Cost.** One `git ls-remote` for each checkout that Git LFS fails.
