package io.mergeq.core.legacy;

import io.mergeq.core.attribution.EvidenceRecorder;
import io.mergeq.core.command.Command;
import io.mergeq.core.managers.QueueManagers;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Rules;
import io.mergeq.core.verdicts.ProposedFailures;
import java.util.Objects;
import java.util.function.IntPredicate;

/** The one point at which the state machine chooses between the current rules and those of an earlier release. */
@Internal
public final class LegacyRules {
    private LegacyRules() {}

    /** Throws an unchecked exception for unknown rules: a rejection would make this replica diverge from the others. */
    public static Rules selectRules(int version) {
        if (version > RulesVersion.LATEST) {
            throw new IllegalStateException("the queue has rules_version " + version
                    + ", but this release supports at most " + RulesVersion.LATEST + "; upgrade this coordinator");
        }
        return version == RulesVersion.LATEST
                ? Rules.CURRENT
                : new Rules(
                        version,
                        new LegacyBuildRules(version),
                        new LegacyOrderRules(version),
                        new LegacyEvidenceRules(version));
    }

    /** Creates the managers of {@code state} for its rules. They must be replaced when the version is raised. */
    public static QueueManagers createManagers(QueueState state) {
        int version = state.getRulesVersion();
        return new QueueManagers(
                state,
                version >= RulesVersion.V5 ? new ProposedFailures(state) : new LegacyVerdicts(state),
                (builds, verdicts) -> version >= RulesVersion.V3
                        ? new EvidenceRecorder(state, verdicts)
                        : new LegacyAttributor(state, builds, verdicts));
    }

    /** Converts the state of {@code queue}, which has the managers of its new rules, from {@code previousVersion}. */
    public static void upgradeQueue(QueueManagers queue, int previousVersion) {
        QueueState state = queue.state;
        IntPredicate isReached = version -> previousVersion < version && state.getRulesVersion() >= version;
        if (isReached.test(RulesVersion.V5)) {
            LegacyUpgrade.convertPassSamples(state.attribution);
        }
        if (isReached.test(RulesVersion.V3)) {
            LegacyUpgrade.convertState(state);
        }
        if (isReached.test(RulesVersion.V4)) {
            queue.verdicts.getHolds().initializeHistories();
            // The earlier rules may have left a change waiting for a result that cannot come.
            state.graph.getChanges().forEach(queue.verdicts::scheduleEvaluation);
        }
        if (isReached.test(RulesVersion.V5)) {
            queue.verdicts.getOrder().initializePositions();
            queue.verdicts.getContainedChanges().upgradeContainers();
        }
        if (isReached.test(RulesVersion.V6)) {
            queue.upgradePauses();
        }
    }

    /** Returns {@code command} without what the releases of rules {@code version} do not decode or interpret. */
    public static Command downgradeCommand(Command command, int version) {
        if (version < RulesVersion.V3 && command instanceof Command.OpenSession open) {
            return new Command.OpenSession(open.session(), open.workerName(), open.slotCount(), open.leaseMs());
        }
        if (version < RulesVersion.V5 && command instanceof Command.FinishBuild finish) {
            return new Command.FinishBuild(
                    finish.build(), finish.session(), LegacyReports.downgradeReport(finish.report(), version));
        }
        if (version < RulesVersion.V4
                && command instanceof Command.CloseSession close
                && Objects.equals(close.silentSinceMs(), Command.CloseSession.SHUTDOWN)) {
            // The marker is an ordinary time, which precedes every build.
            return new Command.CloseSession(close.session(), Long.MIN_VALUE);
        }
        return command;
    }
}
