# An LFS pointer on a host without an LFS server stalled the queue

Found by a model, as tester. The change's builds were repeated without end, and so the change behind it never landed.

**Cause.** Every error of an LFS or submodule server that was not known to be permanent counted as an outage, which never counts against a change.

**Fix.** Status 404 of the batch endpoint, and content with a wrong digest, now fail the build. Only an error that shows a server as down or overloaded is repeated without limit.
Any other one, such as a refused credential, is a loss after the 2 minutes of retries. The change then fails as `builds_lost` if checks of the mainline pass.

**Test.** `CheckoutContentTest.onlyAMissingLfsObjectFailsTheBuild`. **Cost.** A credential that stays wrong for eight builds fails the changes that need it. A misspelled host name looks like an outage of DNS, so its changes wait.
