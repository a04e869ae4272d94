# Two concurrent requests with one id and different commits were both acknowledged

Found by a model, as a tester. The state machine recognizes a repetition by a digest of the ref alone.
`RequestAnswers.confirmAnswer` now compares the stored commit with the analyzed one after the command.

Cost: one more read of the queue per submission. Test: `RepeatedRequestTest.concurrentRequestWithTheSameIdAndAnotherCommitIsRefused`.
