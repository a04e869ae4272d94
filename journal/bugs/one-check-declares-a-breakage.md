# One failed check on a failing worker marked the mainline broken

A model found it in simulation. With one failing worker and one defect that has two to five dependents, the mainline was reported as broken in 8 of 160 cases, until the next check passed.

**Cause.** `MainlineMonitor.isCorroborated` accepted one failed check if builds of three changes had failed on its targets. Those could share one defective dependency, or the check's worker.

**Fix.** The three failures must be on other workers than the check, if there are any, and have no common suspect. Otherwise a second check decides, on another worker.

**Also tried.** Only the rule about suspects left false breakages for two of the test's eight workers.

**Cost.** A real breakage among builds with a common suspect is declared one check later. Without any corroboration, six seeds of `mixed` gave the same results.

**Test.** `FlakyMainlineTest.failingWorkerAndOneDefectDoNotBreakTheMainline`.
