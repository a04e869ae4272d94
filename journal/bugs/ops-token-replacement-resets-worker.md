# Replacing a worker's token reset its settings

Found by a model, as tester. The worker ran the template's build command again, and a defect landed.

**Cause.** `add-worker` always wrote a copy of the template.

**Fix.** It changes only the token of an existing worker, keeps that token's kind, and also updates the file of a local cluster's worker.

**Test.** `ClusterCommandTest.replacedWorkerTokenKeepsTheSettings`.
