package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.CandidateHeap;

/** A head's entry in one of the allocator's heaps. */
final class HeadEntry extends CandidateHeap.Entry {
    final Head head;

    HeadEntry(Head head, long tieBreaker) {
        super(tieBreaker);
        this.head = head;
    }
}
