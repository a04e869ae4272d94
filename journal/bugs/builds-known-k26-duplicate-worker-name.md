# Two workers with one name were both accepted

The leader detected the duplicate, but only logged it. A model, as tester, got two usable slots under one name.

The leader now reserves such a name for its oldest live session, and ends the others. After three refusals a worker logs the cause and retries every 30 s, so it takes over once the first has stopped.
Refusing every second session of a name at once was rejected by reasoning: a worker that has rebooted would wait for its predecessor's suspicion.
`LeaseProtocolTest.secondWorkerWithTheSameNameGetsBuildsOnlyAfterTheFirstHasStopped` shows it.

Both workers are accepted for the few seconds that detection takes, again after each election. A worker of release 0.4 retries without a delay.
