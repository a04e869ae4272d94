# Replacing every coordinator of a local cluster left its workers without one

Found by a model, as tester. Every command succeeded, and nothing was built afterwards.

**Cause.** A worker reads the coordinators' addresses at its start, and the commands only edited its file.

**Fix.** On a local cluster, adding or replacing a coordinator restarts the running workers, as `rotate-token` does. Waiting for the last known coordinator's removal was rejected: until then, one crash would strand a worker of a healthy cluster. On several machines, the command now says to restart them.

**Cost.** The running builds of a local cluster start again.

**Test.** `MembershipIT.coordinatorsAreReplacedRecoveredAndRemoved`.
