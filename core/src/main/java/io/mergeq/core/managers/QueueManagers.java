package io.mergeq.core.managers;

import io.mergeq.core.attribution.AttributionManager;
import io.mergeq.core.attribution.Attributor;
import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.builds.BuildRequestFactory;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.core.verdicts.FailureRules;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The managers that apply commands to one queue. They have no state between commands. */
@Internal
public final class QueueManagers implements SubmissionView {
    public final QueueState state;
    public final BuildManager builds;
    public final VerdictManager verdicts;
    final SubmissionManager submissions;
    final BranchSubmissionManager branches;
    final AttributionManager attribution;
    final ControlManager controls;
    final PauseManager pauses;
    public final BuildRequestFactory buildRequests;
    final LandingManager landings;
    private final Attributor attributor;

    public QueueManagers(
            QueueState state,
            FailureRules failureRules,
            BiFunction<BuildManager, VerdictManager, Attributor> attributorFactory) {
        this.state = state;
        this.builds = new BuildManager(state, failureRules::recordJobPass);
        this.verdicts = new VerdictManager(state, builds, failureRules);
        this.submissions = new SubmissionManager(state, verdicts);
        this.branches = new BranchSubmissionManager(state, submissions, verdicts);
        this.attributor = attributorFactory.apply(builds, verdicts);
        this.attribution = new AttributionManager(state, builds, verdicts);
        this.pauses = new PauseManager(state, verdicts);
        this.controls = new ControlManager(state, verdicts, builds.getTestQuarantines(), pauses);
        this.buildRequests = new BuildRequestFactory(state);
        this.landings = new LandingManager(state, builds, verdicts, attributor);
    }

    public Attributor getAttributor() {
        return attributor;
    }

    /** Applies the pattern's windows that earlier rules hid, and makes a pause of all queues that of the cluster. */
    public void upgradePauses() {
        QueueName parent = state.getSettings().parent();
        if (state.getName().equals(QueueName.DEFAULT)) {
            state.cluster.allQueuesPause = state.controls.pauses().allQueues();
        } else if (parent != null) {
            pauses.addLiftsOfRevealedWindows(
                    state.cluster.getQueue(parent).controls.freezes().lifts());
            pauses.updateSchedule();
        }
    }

    /** Releases the slot of {@code run}, and evaluates its build if that has finished with it. */
    void finishRun(Run run, BuildReport report, boolean mayBeCausedByBuild, boolean isWorkerError) {
        Build build = builds.finishRun(run, report, mayBeCausedByBuild);
        if (build != null) {
            build.getMembers().forEach(verdicts::scheduleEvaluation);
            attributor.recordResult(build, isWorkerError);
        }
    }

    @Override
    public SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry) {
        return branches.readSubmissionLog(knownEntry);
    }

    @Override
    public @Nullable Submission findSubmission(ChangeId id) {
        return state.findSubmission(id);
    }

    @Override
    public Stream<BuildRequest> streamBuildRequests(ChangeId id) {
        PendingChange change = state.findPendingChange(id);
        return change == null ? Stream.empty() : change.runningBuilds.stream().map(buildRequests::createRequest);
    }
}
