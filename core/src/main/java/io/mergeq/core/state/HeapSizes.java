package io.mergeq.core.state;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TargetPass;
import io.mergeq.core.model.TestResults;
import java.util.List;

/** Estimates heap usage from the parts whose size a client controls. No transition depends on an estimate. */
public final class HeapSizes {
    /** What a coordinator's three copies of the graph and its planner need for one distinct target. */
    public static final int INDEXED_TARGET_BYTES = 640;

    /** What the {@link OmissionIndex} of those three copies needs for one target of a change that has a probe. */
    public static final int PROBED_TARGET_BYTES = 120;

    public static final int REFERENCE_BYTES = 4;

    private static final int RECORD_BYTES = 256;
    private static final int FAILED_TEST_BYTES = 1_024;
    private static final int STRING_BYTES = 64;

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
            byteCount +=
                    estimateBytes(build.spec()) + estimateBytes(build.contradictedTargets()) + estimateTestBytes(build);
        }
        return byteCount;
    }

    /** Takes constant time for each build, because it does not read the names of targets. */
    public static long estimateBuildBytes(PendingChange change) {
        long byteCount = estimatePassBytes(change.passRecord.passes());
        for (Build build : change.getBuilds()) {
            BuildRecord record = build.getRecord();
            byteCount += estimateBytes(record.spec())
                    + (long) RECORD_BYTES * (1 + record.jobs().size())
                    + (long) REFERENCE_BYTES * record.contradictedTargets().size()
                    + 2L
                            * STRING_BYTES
                            * (record.failedTargets().size()
                                    + record.addedDependencies().size())
                    + estimateTestBytes(record)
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

    private static long estimateTestBytes(BuildRecord build) {
        TestResults results = build.getTestResults();
        return (long) FAILED_TEST_BYTES
                        * (results.failedTests().size()
                                + build.reportedFailures().size())
                + 2L * STRING_BYTES * results.passedTargets().size();
    }

    public static long estimateBytes(ChangeSpec spec) {
        return RECORD_BYTES + estimateBytes(spec.title()) + estimateBytes(spec.targets());
    }

    private static long estimateBytes(Payload payload) {
        return estimateBytes(payload.data())
                + payload.getBinaryLength()
                + (long) RECORD_BYTES * payload.references().size();
    }

    private static long estimateBytes(BuildSpec build) {
        return RECORD_BYTES
                + estimateBytes(build.assumesLanded())
                + estimateBytes(build.assumesNotLanded())
                + estimatePassBytes(build.reusedPasses());
    }

    private static long estimatePassBytes(List<TargetPass> passes) {
        long byteCount = 0;
        for (TargetPass pass : passes) {
            byteCount += RECORD_BYTES + 2L * STRING_BYTES * pass.targets().size();
        }
        return byteCount;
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
