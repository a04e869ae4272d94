package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** P2: each path covers exactly the pending dependencies, and the path of a landing build came true. */
final class LandingCheck implements PromiseCheck {
    private final IntentCheck intents = new IntentCheck();
    private final LogState state;
    private long nextMainlineIndex;

    LandingCheck(LogState state) {
        this.state = state;
    }

    @Override
    public Promise getPromise() {
        return new Promise("P2", "A change lands only from a passed build whose assumptions all held");
    }

    @Override
    public void onEvent(LogEvent event) {
        intents.onEvent(event);
        if (event instanceof LogEvent.ChangeLanded landed && landed.mainlineIndex() != null) {
            // A replay's log omits the changes of other clients, so indexes may have gaps.
            requireTrue(
                    landed.mainlineIndex() >= nextMainlineIndex,
                    "mainline_index %d does not increase",
                    landed.mainlineIndex());
            nextMainlineIndex = landed.mainlineIndex() + 1;
        }
    }

    @Override
    public void onBuildFunded(LoggedBuild build) {
        Set<LoggedChange> dependencies = state.findPendingDependencies(build.head);
        requireTrue(
                Collections.disjoint(build.included, build.excluded),
                "build %s assumes both outcomes of a dependency",
                build);
        requireTrue(
                build.included.size() + build.excluded.size() == dependencies.size()
                        && dependencies.containsAll(build.included)
                        && dependencies.containsAll(build.excluded),
                "the assumptions of build %s differ from the pending dependencies %s",
                build,
                dependencies);
        if (build.kind == BuildKind.PROBE) {
            Set<LoggedChange> ancestors = new HashSet<>();
            for (LoggedChange parent = build.head.parent;
                    parent != null && parent.isPending();
                    parent = parent.parent) {
                ancestors.add(parent);
            }
            requireTrue(build.included.containsAll(ancestors), "probe %s must include its pending ancestors", build);
        }
    }

    @Override
    public void afterMove() {
        for (LoggedChange change : state.pendingChanges) {
            requireTrue(
                    change.parent == null || !change.parent.isPending() || change.parent.rank < change.rank,
                    "change %s is moved ahead of its stack parent",
                    change);
        }
    }

    @Override
    public void onChangeLanded(LoggedChange change, String buildId) {
        if (intents.isFoundOnMainline(change.id)) {
            return;
        }
        Optional<LoggedBuild> pass = change.finishedBuilds.stream()
                .filter(build -> build.id.equals(buildId) && build.result == BuildResult.PASSED)
                .findAny();
        requireTrue(pass.isPresent(), "%s is not a passed build of change %s", buildId, change);
        requireTrue(pass.orElseThrow().kind != BuildKind.PROBE, "change %s lands from probe %s", change, buildId);
        requireTrue(pass.orElseThrow().matchesOutcomes(), "the assumptions of build %s do not hold", buildId);
        requireTrue(!pass.orElseThrow().reordered, "a move has reordered the tree of build %s", buildId);
        for (LogEvent.JobsRequired.Job job : state.jobs.selectJobs(change)) {
            requireTrue(
                    pass.orElseThrow().jobs.contains(job)
                            && pass.orElseThrow().passedJobs.contains(job.name()),
                    "build %s has not passed the required job %s",
                    buildId,
                    job.name());
        }
        requireTrue(change.parent == null || change.parent.isLanded(), "change %s lands without its parent", change);
    }
}
