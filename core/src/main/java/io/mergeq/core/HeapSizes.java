package io.mergeq.core;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeList;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import java.util.List;

/** Estimates heap usage from the parts whose size a client controls. No transition depends on an estimate. */
public final class HeapSizes {
    /** What a coordinator's three copies of the graph and its planner need for one distinct target. */
    public static final int INDEXED_TARGET_BYTES = 640;

    private static final int RECORD_BYTES = 256;
    private static final int STRING_BYTES = 64;
    private static final int REFERENCE_BYTES = 4;

    private HeapSizes() {}

    public static long estimateBytes(Submission submission) {
        return estimateBytes(submission.spec()) + estimateBytes(submission.payload());
    }

    public static long estimateBytes(FinalChange change) {
        return estimateBytes(change.outcome()) + estimateBytes(change.payload());
    }

    public static long estimateBytes(ChangeOutcome outcome) {
        long byteCount = estimateBytes(outcome.spec());
        for (BuildRecord build : outcome.builds()) {
            byteCount += estimateBytes(build.spec()) + estimateBytes(build.contradictedTargets());
        }
        return byteCount;
    }

    /** Takes constant time for each build, because it does not read the names of targets. */
    public static long estimateBuildBytes(PendingChange change) {
        long byteCount = 0;
        for (Build build : change.getBuilds()) {
            BuildRecord record = build.getRecord();
            byteCount += estimateBytes(record.spec())
                    + (long) RECORD_BYTES * (1 + record.jobs().size())
                    + (long) REFERENCE_BYTES * record.contradictedTargets().size()
                    + 2L
                            * STRING_BYTES
                            * (record.failedTargets().size()
                                    + record.addedDependencies().size())
                    + (record.completion() == null
                            ? 0
                            : estimateBytes(record.completion().report().message()));
        }
        return byteCount;
    }

    public static long estimateBytes(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            return estimateBytes(funded.build());
        } else if (event instanceof QueueEvent.ChangeAccepted accepted) {
            return estimateBytes(accepted.spec());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            return estimateBytes(resolved.outcome());
        } else if (event instanceof MainlineEvent.MainlineUpdated updated) {
            return RECORD_BYTES + estimateBytes(updated.update().targets());
        }
        return RECORD_BYTES;
    }

    private static long estimateBytes(ChangeSpec spec) {
        return RECORD_BYTES + estimateBytes(spec.title()) + estimateBytes(spec.targets());
    }

    private static long estimateBytes(Payload payload) {
        return estimateBytes(payload.data())
                + payload.getBinaryLength()
                + (long) RECORD_BYTES * payload.references().size();
    }

    private static long estimateBytes(BuildSpec build) {
        return RECORD_BYTES + estimateBytes(build.assumesLanded()) + estimateBytes(build.assumesNotLanded());
    }

    private static long estimateBytes(ChangeList changes) {
        return changes instanceof ChangeList.Sequences list
                ? list.segments().stream()
                        .mapToLong(segment -> RECORD_BYTES + (long) segment.getByteCount())
                        .sum()
                : (long) REFERENCE_BYTES * changes.size();
    }

    private static long estimateBytes(List<String> texts) {
        long byteCount = 0;
        for (String text : texts) {
            byteCount += estimateBytes(text);
        }
        return byteCount;
    }

    private static long estimateBytes(String text) {
        return STRING_BYTES + (long) Character.BYTES * text.length();
    }
}
