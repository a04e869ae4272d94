# A hook's limit on message size stopped the queue after a force-push

A model, as second reader, suspected it. The [record of a force-push](git-removed-direct-push-lands-again.md) was one message with up to 10,000 commits, and the queue does not follow the move until the remote accepts it.

**Fix.** A refused record is pushed again as a chain of commits, each with a tenth of the entries, down to one. One entry is about as long as the trailers of its landing, which the hook has accepted.
The messages of the removed commits are also read in pages, not all at once.

**Cost.** While the remote refuses every push, each attempt makes up to five.

**Test.** `RestoredQueueTest.followsForcePushWhoseRecordExceedsMessageLimitOfHook`.
