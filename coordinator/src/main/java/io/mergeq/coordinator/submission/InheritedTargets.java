package io.mergeq.coordinator.submission;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes the targets that the queue will store for a request. A stack child inherits those of its pending parent. */
final class InheritedTargets {
    /** About twice the number of targets that the largest default request can list itself. */
    private static final int MAX_TARGETS_PER_REQUEST = 1_000_000;

    private InheritedTargets() {}

    /** Returns {@code submissions} as they will be stored, or throws {@link ErrorCode#INVALID_REQUEST} if that exceeds a limit. */
    static List<Submission> expandSubmissions(
            QueueService service, List<Submission> submissions, int maxTargetsPerChange) {
        if (submissions.stream().allMatch(submission -> submission.spec().parent() == null)) {
            return submissions;
        }
        Map<ChangeId, ChangeSpec> specs =
                service.readState(queue -> readParents(queue, submissions)).join();
        List<Submission> expandedSubmissions = new ArrayList<>();
        long inheritedCount = 0;
        for (Submission submission : submissions) {
            ChangeSpec parent = specs.get(submission.spec().parent());
            ChangeSpec spec =
                    parent == null ? submission.spec() : submission.spec().withAdditionalTargets(parent.targets());
            if (spec.targets().size() > maxTargetsPerChange) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "change " + spec.id() + " has " + spec.targets().size()
                                + " targets with those of its parent, but max_targets_per_change is "
                                + maxTargetsPerChange);
            }
            inheritedCount += Math.max(
                    0, spec.targets().size() - submission.spec().targets().size());
            if (inheritedCount > MAX_TARGETS_PER_REQUEST) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "the changes of the batch inherit more than " + MAX_TARGETS_PER_REQUEST
                                + " targets from their parents; submit smaller batches");
            }
            specs.putIfAbsent(spec.id(), spec);
            expandedSubmissions.add(
                    new Submission(spec, submission.payload(), submission.submitter(), submission.contentDigest()));
        }
        return expandedSubmissions;
    }

    private static Map<ChangeId, ChangeSpec> readParents(QueueView queue, List<Submission> submissions) {
        Map<ChangeId, ChangeSpec> specs = new HashMap<>();
        for (Submission submission : submissions) {
            ChangeId id = submission.spec().parent();
            PendingChange parent = id == null ? null : queue.findUndecidedChange(id);
            if (parent != null) {
                specs.put(parent.getId(), parent.getSpec());
            }
        }
        return specs;
    }
}
