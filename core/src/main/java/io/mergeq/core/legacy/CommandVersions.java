package io.mergeq.core.legacy;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The commands that the coordinators of each release understand. A command that is not listed here needs the latest rules. */
public final class CommandVersions {
    private static final Map<Integer, List<Class<? extends Command>>> TYPES_BY_VERSION = Map.of(
            RulesVersion.V1,
                    List.of(
                            Command.InitializeQueue.class,
                            Command.RaiseRulesVersion.class,
                            Command.StartEpoch.class,
                            Command.SubmitChange.class,
                            Command.SubmitBranch.class,
                            Command.CancelChange.class,
                            Command.FundBuild.class,
                            Command.PreemptBuild.class,
                            Command.FinishBuild.class,
                            Command.FailChange.class,
                            Command.OpenSession.class,
                            Command.SetSessionSuspected.class,
                            Command.CloseSession.class,
                            Control.SetBudget.class,
                            Control.PauseLanding.class,
                            Control.ResumeLanding.class,
                            Control.SetWorkerDrained.class,
                            Control.SetChangeUrgent.class,
                            MainlineCommand.UpdateMainline.class,
                            MainlineCommand.BeginLanding.class,
                            MainlineCommand.CompleteLanding.class,
                            MainlineCommand.AbandonLanding.class,
                            MainlineCommand.RejectChange.class,
                            MainlineCommand.SetRemoteError.class,
                            MainlineCommand.RecheckMainline.class),
            RulesVersion.V2,
                    List.of(
                            Command.RequirePasses.class,
                            Command.AdvanceTime.class,
                            Command.ClaimSession.class,
                            MainlineCommand.WidenTargets.class),
            RulesVersion.V3,
                    List.of(
                            Command.HoldSuspect.class,
                            MainlineCommand.RequireJobs.class,
                            AttributionCommand.FundCheck.class,
                            AttributionCommand.FundConfirmation.class,
                            AttributionCommand.ReviewFailure.class,
                            AttributionCommand.DiscardBuilds.class,
                            AttributionCommand.QuarantineWorker.class,
                            AttributionCommand.ReinstateWorker.class,
                            AttributionCommand.SetOutage.class,
                            AttributionCommand.DeclareMainlineFault.class,
                            AttributionCommand.HoldForMainline.class,
                            AttributionCommand.VerifyMainline.class),
            RulesVersion.V4,
                    List.of(
                            Command.RevokeUserSession.class,
                            Command.RecordAlias.class,
                            Command.RecordSilence.class,
                            MainlineCommand.InvalidateBuilds.class,
                            MainlineCommand.RequeueChange.class,
                            MainlineCommand.RecordFence.class,
                            AttributionCommand.RetryHeldChange.class),
            RulesVersion.V5,
                    List.of(
                            Command.InitializeGroupSize.class,
                            Command.AddReceiver.class,
                            Command.AdvanceReceiver.class,
                            Command.RemoveReceiver.class,
                            Command.RecordProblems.class,
                            Command.FundGroup.class,
                            Command.HoldChanges.class,
                            Command.ReleaseChanges.class,
                            Command.ReportFailures.class,
                            Command.RecordCiBranches.class,
                            Command.AdoptCiBranches.class,
                            Command.ConfirmCiPush.class,
                            Command.RecordCiStart.class,
                            Command.FinishCiRun.class,
                            Command.SetSessionLimits.class,
                            Control.SetFreezeWindow.class,
                            Control.RemoveFreezeWindow.class,
                            Control.LiftFreeze.class,
                            Control.ResolveRollback.class,
                            Control.QuarantineTest.class,
                            Control.EndTestQuarantine.class,
                            Control.RequireConfirmation.class,
                            Control.ConfirmChanges.class,
                            Control.SetQueue.class,
                            Control.RemoveQueue.class,
                            MainlineCommand.VoidPasses.class,
                            MainlineCommand.RebaseChange.class,
                            MainlineCommand.SeparateChange.class,
                            MainlineCommand.RequestFence.class,
                            MainlineCommand.SetRollback.class,
                            MainlineCommand.SetMissingCommits.class,
                            MainlineCommand.RecordCiChecks.class,
                            AttributionCommand.DecideFailure.class,
                            AttributionCommand.RetainChecks.class,
                            AttributionCommand.DecideOvertaking.class,
                            AttributionCommand.ShortenReturns.class));

    private static final Map<Class<? extends Command>, Integer> VERSIONS_BY_TYPE = TYPES_BY_VERSION.entrySet().stream()
            .<Map.Entry<Class<? extends Command>, Integer>>flatMap(
                    entry -> entry.getValue().stream().map(type -> Map.entry(type, entry.getKey())))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private CommandVersions() {}

    /** Returns why a cluster at {@code rulesVersion} refuses {@code command}, or null if that version supports it. */
    public static @Nullable Rejection findRejection(Command command, int rulesVersion) {
        return rulesVersion == RulesVersion.LATEST || getMinVersion(command) <= rulesVersion
                ? null
                : new Rejection(
                        Rejection.Reason.INVALID_ARGUMENT,
                        "the request needs rules_version " + getMinVersion(command) + ", but the cluster is at "
                                + rulesVersion + " until every coordinator is upgraded and running");
    }

    /** Returns {@code pause} as part of a pause of all queues. A {@code rulesVersion} with only one queue gets it unchanged. */
    public static Control widenPause(Control.PauseLanding pause, int rulesVersion) {
        Control widened =
                new Control.PauseLanding(pause.reason(), pause.actor(), pause.allowUrgent(), true, pause.untilMs());
        return findRejection(widened, rulesVersion) == null ? widened : pause;
    }

    private static int getMinVersion(Command command) {
        if (command instanceof Command.InQueue scoped) {
            return Math.max(RulesVersion.V5, getMinVersion(scoped.command()));
        }
        return command instanceof Command.ApplyControl request
                ? getMinVersion(request.control())
                : Math.max(
                        VERSIONS_BY_TYPE.getOrDefault(command.getClass(), RulesVersion.LATEST),
                        getMinVersionOfFields(command));
    }

    /** An earlier release would ignore these fields, and so reach another result. */
    private static int getMinVersionOfFields(Command command) {
        if ((command instanceof Control.QuarantineTest quarantine
                        && !quarantine.targets().isEmpty())
                || (command instanceof Command.FinishBuild finish
                        && !finish.report().testResults().commandDigest().isEmpty())) {
            return RulesVersion.V6;
        }
        if (command instanceof Control.SetQueue update && update.settings().usesRepositoryFile()) {
            return RulesVersion.V6;
        }
        if ((command instanceof MainlineCommand.RequireJobs requirement
                        && requirement.jobs().stream().anyMatch(RequiredJob::runsOnTeamCi))
                || (command instanceof AttributionCommand.FundCheck check
                        && check.purpose() == AttributionCheck.Purpose.CI_TEST)
                || (command instanceof AttributionCommand.FundConfirmation hedge && hedge.isHedge())
                || (command instanceof Control.PauseLanding newPause
                        && (newPause.allQueues() || newPause.untilMs() != null))
                || (command instanceof Control.ResumeLanding resumption && resumption.allQueues())
                || (command instanceof MainlineCommand.BeginLanding begin
                        && begin.intent().members().stream().anyMatch(member -> member.group() != null))) {
            return RulesVersion.V5;
        }
        BranchSubmission branch = command instanceof Command.SubmitBranch submit ? submit.branch() : null;
        Submission submission = command instanceof Command.SubmitChange submit
                ? submit.submission()
                : branch == null ? null : branch.submission();
        if (submission != null
                && (submission.spec().priority() != Priority.NORMAL
                        || submission.spec().admissionDelayMs() != 0)) {
            return RulesVersion.V5;
        }
        if ((branch != null
                        && (!branch.containers().isEmpty()
                                || !branch.containedChanges().isEmpty()))
                || (command instanceof AttributionCommand.FundConfirmation confirmation
                        && !confirmation.prerequisites().isEmpty())) {
            return RulesVersion.V4;
        }
        if ((branch != null && !branch.conflictKeys().isEmpty())
                || (command instanceof Command.FundBuild fund
                        && !fund.includedDependencies().isEmpty())
                || (command instanceof Control.PauseLanding pause && pause.allowUrgent())) {
            return RulesVersion.V2;
        }
        return RulesVersion.V1;
    }
}
