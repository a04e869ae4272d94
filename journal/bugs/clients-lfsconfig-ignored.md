# Workers ignored `.lfsconfig`

Found by a model, as tester. With a separate LFS server, a valid change that added a file failed for a missing object.

**Cause.** The LFS filter runs in the bare mirror, where git-lfs finds no `.lfsconfig`.

**Fix.** The filter takes the server's URL from the mainline's file, or from that of a submodule's commit. A change's own file is not used, because the worker may send
credentials to that server. If a download fails while an assumed change edits the file, the build is cancelled and runs again.

**Test.** `CheckoutContentTest.fetchesLfsFilesFromTheServerThatTheMainlineNames`.
