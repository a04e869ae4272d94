# One large commit message killed every worker

A model, as tester, found it. A message of 100 MB exhausted their heaps.

**Cause.** A build read all of git's output, and kept the messages of all its changes.

**Fix.** A branch with more than 2 MiB of messages is refused. A worker reads no more than that either, so a change that an earlier release accepted fails. It holds the messages of eight changes at a time, and reads only a trailer of mainline commits.

**Test.** `OwnDiffTest.refusesOversizedMessageAndBuildsNoneThatWasAccepted`.
