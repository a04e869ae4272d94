package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * P5. The log does not delimit transitions, so a transition is taken to have ended at the next acceptance, funding or
 * change of time beyond the tolerance.
 */
final class RefutationCheck implements PromiseCheck {
    private final LogState state;
    private final double toleranceS;
    private final Set<LoggedBuild> refutedBuilds = new LinkedHashSet<>();

    /** The builds with jobs that were cancelled or finished in this transition. */
    private final List<LoggedBuild> stoppedBuilds = new ArrayList<>();

    private double firstRefutedAtS;

    RefutationCheck(LogState state, double toleranceS) {
        this.state = state;
        this.toleranceS = toleranceS;
    }

    @Override
    public Promise getPromise() {
        return new Promise("P5", "Refuted builds are cancelled in the transition that refutes them");
    }

    @Override
    public void onEvent(LogEvent event) {
        if (event instanceof LogEvent.BuildFunded
                || event instanceof LogEvent.ChangeAccepted
                || state.nowS > firstRefutedAtS + toleranceS) {
            requireAllCancelled();
        }
    }

    @Override
    public void onBuildFunded(LoggedBuild build) {
        for (LoggedChange member : build.members) {
            requireTrue(
                    build.isGroup ? state.isUndecided(member) : member.isPending(),
                    "build %s is funded for the final change %s",
                    build,
                    member);
        }
    }

    @Override
    public void onChangeResolved(LoggedChange change, FinalState finalState) {
        addRefutedBuilds(build -> build.isGroup
                ? refutesGroup(build, change, finalState)
                : build.head == change
                        || (finalState == FinalState.LANDED
                                ? build.kind != BuildKind.PROBE && build.excluded.contains(change)
                                : build.included.contains(change)));
    }

    @Override
    public void afterMove() {
        addRefutedBuilds(
                build -> build.isGroup ? build.reordered && build.kind != BuildKind.PROBE : !build.overtaken.isEmpty());
    }

    @Override
    public void onCancelRequested(LoggedBuild build) {
        refutedBuilds.remove(build);
        addStoppedBuild(build);
    }

    @Override
    public void onBuildFinished(LoggedBuild build, BuildResult result, List<String> failedTargets) {
        addStoppedBuild(build);
    }

    @Override
    public void onLogEnd() {
        requireAllCancelled();
    }

    /** A hold counts as a cancellation, except for a probe, whose changes may be held and released. */
    private boolean refutesGroup(LoggedBuild group, LoggedChange change, FinalState finalState) {
        boolean isInTree = group.tree.stream().anyMatch(other -> other.id.equals(change.id));
        if (finalState != FinalState.LANDED) {
            return isInTree && (group.kind != BuildKind.PROBE || !state.heldChangeIds.contains(change.id));
        }
        return isInTree
                ? !state.isPartialGroup(group)
                        && group.members.stream()
                                .allMatch(member -> member.id.equals(change.id) || state.isLanded(member.id))
                : group.kind != BuildKind.PROBE
                        && group.members.stream()
                                .anyMatch(member -> member.isPending() && member.conflictsWith(change));
    }

    private void addRefutedBuilds(Predicate<LoggedBuild> isRefuted) {
        if (refutedBuilds.isEmpty()) {
            firstRefutedAtS = state.nowS;
        }
        for (LoggedBuild build : state.chargedBuilds.values()) {
            if (build.cancelRequestedAtS == null && isRefuted.test(build)) {
                refutedBuilds.add(build);
            }
        }
    }

    private void addStoppedBuild(LoggedBuild build) {
        if (!build.runningJobs.isEmpty()) {
            stoppedBuilds.add(build);
            firstRefutedAtS = refutedBuilds.isEmpty() ? state.nowS : firstRefutedAtS;
        }
    }

    private void requireAllCancelled() {
        stoppedBuilds.forEach(build -> requireTrue(
                build.runningJobs.isEmpty(), "the jobs %s of build %s were not cancelled", build.runningJobs, build));
        stoppedBuilds.clear();
        requireTrue(refutedBuilds.isEmpty(), "the refuted builds %s were not cancelled", refutedBuilds);
    }
}
