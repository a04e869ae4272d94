package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** P2: each path covers exactly the pending dependencies, and the path of a landing build came true. */
final class LandingCheck implements PromiseCheck {
    private final IntentCheck intents = new IntentCheck();
    private final GroupLandingCheck groups;
    private final ReuseCheck reuse;
    private final LogState state;
    private long nextMainlineIndex;

    LandingCheck(LogState state, boolean hasAllSettings) {
        this.reuse = new ReuseCheck(state, hasAllSettings);
        this.state = state;
        this.groups = new GroupLandingCheck(state);
    }

    @Override
    public Promise getPromise() {
        return new Promise("P2", "A change lands only from a passed build whose assumptions all held");
    }

    @Override
    public void onEvent(LogEvent event) {
        intents.onEvent(event);
        groups.observeEvent(event);
        reuse.observeEvent(event);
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
        reuse.checkFunding(build);
        if (build.kind == BuildKind.PROBE) {
            requireAncestors(build);
            if (build.isGroup) {
                build.included.forEach(change ->
                        requireTrue(state.isUndecided(change), "probe %s includes the final change %s", build, change));
                return;
            }
        } else if (build.isGroup) {
            groups.checkFunding(build);
        }
        Set<LoggedChange> dependencies = state.findPendingDependencies(build.members);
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
    public void onChangeResolved(LoggedChange change, FinalState finalState) {
        if (finalState == FinalState.LANDED && !intents.isFoundOnMainline(change.id)) {
            reuse.checkLanding(change);
        }
        reuse.removeChange(change);
    }

    @Override
    public void onChangeLanded(LoggedChange change, String buildId) {
        if (intents.isFoundOnMainline(change.id)) {
            return;
        }
        Optional<LoggedBuild> found = Stream.concat(change.finishedBuilds.stream(), change.passedGroups.stream())
                .filter(build -> build.id.equals(buildId) && build.result == BuildResult.PASSED)
                .findAny();
        requireTrue(found.isPresent(), "%s is not a passed build of change %s", buildId, change);
        LoggedBuild pass = found.orElseThrow();
        requireTrue(pass.kind != BuildKind.PROBE, "change %s lands from probe %s", change, buildId);
        if (pass.isGroup) {
            groups.checkLanding(change, pass);
        } else {
            requireTrue(pass.matchesOutcomes(), "the assumptions of build %s do not hold", buildId);
            requireTrue(!pass.reordered, "a move has reordered the tree of build %s", buildId);
        }
        for (LogEvent.JobsRequired.Job job : state.jobs.selectJobs(change)) {
            requireTrue(
                    pass.jobs.contains(job) && pass.passedJobs.contains(job.name()),
                    "build %s has not passed the required job %s",
                    buildId,
                    job.name());
        }
        requireTrue(change.parent == null || change.parent.isLanded(), "change %s lands without its parent", change);
    }

    @Override
    public void onLogEnd() {
        groups.requireCompleteLanding();
    }

    private void requireAncestors(LoggedBuild probe) {
        for (LoggedChange member : probe.members) {
            for (LoggedChange parent = member.parent;
                    parent != null && state.isUndecided(parent);
                    parent = parent.parent) {
                LoggedChange ancestor = state.getChange(parent.id);
                requireTrue(
                        probe.included.contains(ancestor) || probe.members.contains(ancestor),
                        "probe %s must include its pending ancestors",
                        probe);
            }
        }
    }
}
