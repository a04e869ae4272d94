# Passes outlived a change of the workers' command

A model listed it from the manual's and the journal's known limits. A build under the new command skipped the targets that had passed under the old one.

**Cause.** The coordinators do not know a worker's command.

**Fix.** A report has a digest of the command and the sandbox's variables, and a request that of its reused passes. A worker with another digest builds the skipped
targets too.

**Cost.** A field in reports, passes and requests. The leader removes it below rules version 6, so upgraded workers skip nothing until then. Workers whose variables
differ do not share passes. The log still shows such a build as skipping.

**Test.** `TestReportCollectorTest.skipsATargetOnlyIfTheSameCommandHasPassedIt`, `PassReuseTest.requestNamesTheCommandOfItsReusedPasses`.
