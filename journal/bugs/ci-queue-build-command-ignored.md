# A queue's build command was never run beside a CI

A model found it. `queue add --build-command` showed the command, and a pull request that failed it landed.

**Cause.** The configured checks form a job, and any job replaced the command.

**Fix.** If all jobs are checks, the queue's own command is one more job. A refusal would not have covered a CI that is connected later. Jobs with commands in `jobs.yaml` still replace it, as documented.

**Cost.** Such a queue needs a worker.

**Tests.** `JobFileTest.requiresTheQueuesOwnBuildCommandBesideTheChecks`.
