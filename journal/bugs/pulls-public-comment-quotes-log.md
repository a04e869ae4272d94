# A public comment quoted `host:port` from the log

A model found it as a tester, on Gitea 1.25.5.

**Cause.** Any `word.word:digits` passed for a location, and the verdict's message was quoted whole.

**Fix.** A location is published only as a path that git finds in the head or the mainline. For messages that can quote a build, hook or command, the comment and the status have only mergeq's own words and such paths. **Test:** `ReportingTest.publicCommentNamesOnlyFilesOfTheTree`.
