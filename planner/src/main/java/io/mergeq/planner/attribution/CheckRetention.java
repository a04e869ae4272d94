package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the queue retain the checks that cover a failure, before newer checks displace them. A change may wait long for its
 * dependencies, and a later check would make its second failure useless.
 */
final class CheckRetention implements Monitor {
    /** The checks are reviewed twice while they are in the older half of the recent ones. */
    private static final int CHECKS_PER_REVIEW = AttributionView.MAX_FINISHED_CHECKS / 4;

    private final QueueView queue;
    private final FailureIndex failures;
    private final FailureAssessor assessor;
    private int unreviewedCount = CHECKS_PER_REVIEW;

    CheckRetention(QueueView queue, FailureIndex failures, FailureAssessor assessor) {
        this.queue = queue;
        this.failures = failures;
        this.assessor = assessor;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.isCheck() && build.getRecord().result() == BuildResult.PASSED) {
            unreviewedCount = Math.min(CHECKS_PER_REVIEW, unreviewedCount + 1);
        }
    }

    @Override
    public void proposeCommands(Round round) {
        if (unreviewedCount < CHECKS_PER_REVIEW || !assessor.decidesFailures()) {
            return;
        }
        Collection<AttributionCheck> recentChecks = queue.getAttribution().getPassedChecks();
        Set<BuildId> olderIds = collectIds(recentChecks.stream()
                .limit(Math.max(0, recentChecks.size() - AttributionView.MAX_FINISHED_CHECKS / 2)));
        int previousCount = round.commands.size();
        for (PendingChange change : failures.getChanges()) {
            Set<BuildId> retainedIds = collectIds(change.getRetainedChecks().stream());
            List<BuildId> neededIds = assessor.listNeededChecks(change);
            if (neededIds.stream().anyMatch(id -> olderIds.contains(id) && !retainedIds.contains(id))) {
                round.commands.add(new AttributionCommand.RetainChecks(change.getId(), neededIds));
            }
        }
        if (round.commands.size() == previousCount) {
            unreviewedCount = 0;
        }
    }

    private static Set<BuildId> collectIds(Stream<AttributionCheck> checks) {
        return checks.map(AttributionCheck::build).collect(Collectors.toSet());
    }
}
