# A branch inside a pending change fails at once

[real-remotes.md](real-remotes.md) admitted it. A branch whose commits are all in a pending change fails as `empty_diff`, even if
that change never lands. Its message names the change and the remedy, and a second submission lands it.

**Open.** The manual promises this verdict (`empty_diff` at once), so a fix would break a promise. Nothing wrong lands, and the message is
true. If the branch stayed pending, two changes would own the same commits. Its builds would apply them twice,
which [can duplicate content](landed-content.md), and a third branch could be stacked on either change. A fix needs a change that
waits outside the queue, and is analyzed once the other is final. Submitting it again automatically is no
fix either: whoever cancels the containing change may want none of its commits to land.

**Test.** `BranchStackTest.containedBranchOutlivesChangeThatDoesNotLand` is expected to fail.
