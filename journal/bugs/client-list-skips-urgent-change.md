# Paging skipped or repeated a change that moved

Found by a model, as a tester. The cursor was a rank in the queue, which a move or a release changes.

The cursor now holds the ranges of acceptance sequences that were listed. Sequences of changes that are final or filtered out join either side, so it
grows only with the moves. Listing in the order of acceptance was not built, because the list promises the queue's order. Before rules version 4, a release still replaces the sequence.

Cost: each page reads all pending changes that match. A cursor among the pending changes from release 0.4 is refused, and the reverse.
Test: `ControlRoutesTest.pagesListEachChangeOnceWhateverMovesBetweenThem`.
