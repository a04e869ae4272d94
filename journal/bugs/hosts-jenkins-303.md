# Jenkins' "already queued" counted as a refusal

A model, as tester, restarted the leader while jobs waited in a mock of Jenkins. The repeated launches got status 303, and their retries used up every attempt.
A 303 that points to a queue item now counts as accepted. `LauncherTest.acceptsOnlyARedirectionToAQueueItem` shows it. No real Jenkins was tried.
