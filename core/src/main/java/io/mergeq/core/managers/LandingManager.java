package io.mergeq.core.managers;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.STALE_MAINLINE;

import io.mergeq.core.attribution.Attributor;
import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.MainlineCommandVisitor;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.MainlineRewrite;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.MainlineState;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.RequeuedChanges;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.HoldManager;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies landing intents, and the moves of the mainline that others make. At most one intent is open. */
@Internal
public final class LandingManager implements MainlineCommandVisitor<CommandRejectedException> {
    private final QueueState state;
    private final MainlineState mainline;
    private final BuildManager builds;
    private final VerdictManager verdicts;
    private final HoldManager holds;
    private final Attributor attributor;

    public LandingManager(QueueState state, BuildManager builds, VerdictManager verdicts, Attributor attributor) {
        this.state = state;
        this.mainline = state.mainline;
        this.builds = builds;
        this.verdicts = verdicts;
        this.holds = verdicts.getHolds();
        this.attributor = attributor;
    }

    @Override
    public void visit(MainlineCommand.UpdateMainline update) throws CommandRejectedException {
        updateMainline(update);
    }

    @Override
    public void visit(MainlineCommand.BeginLanding begin) throws CommandRejectedException {
        beginLanding(begin.intent());
    }

    @Override
    public void visit(MainlineCommand.CompleteLanding complete) throws CommandRejectedException {
        LandingIntent intent = closeIntent(complete.intentId());
        mainline.commit = intent.getTipCommit();
        mainline.confirmFence(intent.position());
        verdicts.getOrder().endRequeues(intent.getChanges());
        intent.members().forEach(member -> landChange(member, /* withoutBuild= */ false));
    }

    @Override
    public void visit(MainlineCommand.AbandonLanding abandon) throws CommandRejectedException {
        LandingIntent intent = closeIntent(abandon.intentId());
        state.events.add(new MainlineEvent.LandingAbandoned(abandon.intentId(), abandon.reason()));
        verdicts.getConfirmations().holdMembers(intent.getChanges());
        intent.getChanges().stream()
                .flatMap(id -> Stream.ofNullable(state.findPendingChange(id)))
                .forEach(change -> {
                    builds.getPasses().invalidateIfPassIsVoid(change);
                    builds.getTestQuarantines().invalidateIfPassIsVoid(change);
                });
        // The verdict for a merge failure of a group's member has waited for the intent.
        intent.members().stream()
                .filter(member -> member.group() != null)
                .flatMap(member -> Stream.ofNullable(state.findPendingChange(member.change())))
                .forEach(verdicts::scheduleEvaluation);
    }

    @Override
    public void visit(MainlineCommand.RejectChange reject) throws CommandRejectedException {
        rejectChange(reject);
    }

    @Override
    public void visit(MainlineCommand.WidenTargets widen) throws CommandRejectedException {
        requireIdleMainline(widen.mainlineCommit());
        Set<ChangeId> stackIds = new HashSet<>();
        List<PendingChange> generation = List.of(state.requireUndecidedChange(widen.change()));
        // A stack child has every target of its parent.
        while (!generation.isEmpty()) {
            generation.forEach(holds::widenTargets);
            generation.forEach(change -> stackIds.add(change.getId()));
            generation = state.getPendingAndHeldChanges().stream()
                    .filter(change ->
                            stackIds.contains(change.getSpec().parent()) && !stackIds.contains(change.getId()))
                    .toList();
        }
        holds.releaseDueChanges();
    }

    @Override
    public void visit(MainlineCommand.InvalidateBuilds invalidation) throws CommandRejectedException {
        requireIdleMainline(invalidation.mainlineCommit());
        invalidateBuilds(state.requirePendingChange(invalidation.change()));
    }

    @Override
    public void visit(MainlineCommand.VoidPasses command) throws CommandRejectedException {
        requireIdleMainline(command.mainlineCommit());
        builds.getPasses().voidPassesWith(state.requirePendingChange(command.change()));
    }

    @Override
    public void visit(MainlineCommand.RebaseChange rebase) throws CommandRejectedException {
        requireOpenIntent(rebase.intentId());
        replacePayload(rebase.change(), rebase.payload());
    }

    @Override
    public void visit(MainlineCommand.RebaseAfterUpdate rebase) throws CommandRejectedException {
        requireIdleMainline(rebase.mainlineCommit());
        replacePayload(rebase.change(), rebase.payload());
    }

    private void replacePayload(ChangeId id, Payload payload) throws CommandRejectedException {
        PendingChange change = state.requireUndecidedChange(id);
        if (change.holdReason == null) {
            invalidateBuilds(change);
            invalidateBuildsIncluding(change);
        }
        Submission old = state.removePendingSubmission(change.getId());
        state.addPendingSubmission(new Submission(old.spec(), payload, old.submitter(), old.contentDigest()));
    }

    @Override
    public void visit(MainlineCommand.SeparateChange separation) throws CommandRejectedException {
        builds.getGroups().separateChange(state.requireUndecidedChange(separation.change()), separation.reason());
    }

    @Override
    public void visit(MainlineCommand.RequeueChange requeue) throws CommandRejectedException {
        requireIdleMainline(requeue.mainlineCommit());
        verdicts.requeueChange(state.requirePendingChange(requeue.change()));
    }

    @Override
    public void visit(MainlineCommand.RequireJobs requirement) throws CommandRejectedException {
        requireIdleMainline(requirement.mainlineCommit());
        RequiredJobsUpdate.replaceJobs(state, builds, requirement.jobs());
    }

    @Override
    public void visit(MainlineCommand.RecordCiChecks command) throws CommandRejectedException {
        if (!command.checks().supersedes(state.ledger.getCi().checks())) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT, "checks must supersede the recorded checks");
        }
        state.ledger.setCi(state.ledger.getCi().withChecks(command.checks()));
    }

    @Override
    public void visit(MainlineCommand.RecordFence fence) throws CommandRejectedException {
        requireIdleMainline(fence.mainlineCommit());
        // A recovery that seemed to lose nothing has continued from an old disk.
        if (fence.position() > mainline.position && !state.controls.confirmationRequired()) {
            verdicts.getConfirmations().requireConfirmation();
            state.events.add(new QueueEvent.ControlApplied(
                    new Control.RequireConfirmation(Control.RequireConfirmation.RECOVERY_ACTOR)));
        }
        // A delayed command of an earlier epoch has no effect.
        if (fence.epoch() == state.cluster.getEpoch()) {
            state.controls = state.controls.withFenceEpoch(fence.epoch());
        }
        mainline.confirmFence(fence.position());
    }

    @Override
    public void visit(MainlineCommand.RequestFence request) {
        mainline.position++;
    }

    @Override
    public void visit(MainlineCommand.SetRollback command) throws CommandRejectedException {
        requireIdleMainline(command.mainlineCommit());
        MainlineRollback rollback = command.rollback();
        if (rollback != null) {
            mainline.rollbacks = mainline.rollbacks.withRollback(rollback);
        } else {
            mainline.rollbacks = mainline.rollbacks.withoutRollback();
            // An operator may have pushed the lost commits without the fence.
            mainline.position++;
        }
    }

    @Override
    public void visit(MainlineCommand.SetMissingCommits command) throws CommandRejectedException {
        requireIdleMainline(mainline.commit);
        for (ChangeId id : command.changes()) {
            PendingChange change = state.findUndecidedChange(id);
            if (change != null && change.needsBuilds()) {
                holds.holdChange(change, HoldReason.COMMIT_MISSING);
            }
        }
        releaseOtherChanges(HoldReason.COMMIT_MISSING, command.changes());
    }

    @Override
    public void visit(MainlineCommand.SetRemoteError error) throws CommandRejectedException {
        mainline.remoteError = error.message();
    }

    @Override
    public void visit(MainlineCommand.RecheckMainline recheck) throws CommandRejectedException {
        attributor.requestRecheck();
    }

    private void beginLanding(LandingIntent intent) throws CommandRejectedException {
        requireIdleMainline(intent.baseCommit());
        mainline.rollbacks.requireNoRollback();
        LandingPause pause = state.getLandingPause();
        if ((pause != null && !pause.allowUrgent()) || intent.members().isEmpty()) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "landing is paused, or the intent has no members");
        }
        Set<PendingChange> earlierMembers = new HashSet<>();
        for (LandingIntent.Member member : intent.members()) {
            ChangeId id = member.change();
            PendingChange change = state.requirePendingChange(id);
            if (state.isLandingPausedFor(change)) {
                throw new CommandRejectedException(INVALID_ARGUMENT, "landing is paused for change " + id);
            }
            boolean canLand = member.group() != null
                    ? isInWholeGroup(intent, member.group(), earlierMembers)
                    : VerdictRules.canLandAfter(change, earlierMembers)
                            || (intent.members().size() == 1 && RequeuedChanges.canLandFirst(change));
            if (!canLand || !earlierMembers.add(change)) {
                throw new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE, "change " + id + " cannot land after the members that precede it");
            }
        }
        mainline.intent = intent;
        mainline.position = Math.max(mainline.position, intent.position());
        state.events.add(new MainlineEvent.LandingBegun(intent));
    }

    /** Returns whether the members that name {@code groupId} are its pending members, are adjacent, and can land from it. */
    private boolean isInWholeGroup(LandingIntent intent, BuildId groupId, Set<PendingChange> earlierMembers) {
        List<LandingIntent.Member> members = intent.members();
        int index = earlierMembers.size();
        if (index > 0 && groupId.equals(members.get(index - 1).group())) {
            return true;
        }
        Build group = state.groups.findGroup(groupId);
        List<ChangeId> adjacentIds = members.stream()
                .skip(index)
                .takeWhile(member -> groupId.equals(member.group()))
                .map(LandingIntent.Member::change)
                .toList();
        return group != null
                && state.groups.canLandAfter(group, earlierMembers)
                && GroupLedger.listPendingMembers(group).stream()
                        .map(PendingChange::getId)
                        .toList()
                        .equals(adjacentIds);
    }

    private LandingIntent closeIntent(String intentId) throws CommandRejectedException {
        LandingIntent intent = requireOpenIntent(intentId);
        mainline.intent = null;
        return intent;
    }

    private LandingIntent requireOpenIntent(String intentId) throws CommandRejectedException {
        LandingIntent intent = mainline.intent;
        if (intent == null || !intent.id().equals(intentId)) {
            throw new CommandRejectedException(STALE_MAINLINE, "intent " + intentId + " is not open");
        }
        return intent;
    }

    private void landChange(LandingIntent.Member member, boolean withoutBuild) {
        PendingChange change = state.findUndecidedChange(member.change());
        // A direct push can hold a stack child and only some commits of its parent.
        if (change != null
                && (state.getRules().orderRules().landsChildWithoutParent()
                        || (change.pendingParent == null && !holds.hasHeldParent(change)))) {
            Build pass = withoutBuild ? null : VerdictRules.findEligiblePass(change);
            if (change.pendingParent != null) {
                // The tree of each such build also holds the stack parent, which has not landed with the change.
                invalidateBuildsIncluding(change);
            }
            attributor.recordLanding(change);
            verdicts.resolveChange(
                    change,
                    new Verdict.Landed(
                            Objects.requireNonNullElse(member.group(), pass == null ? BuildId.UNKNOWN : pass.getId()),
                            state.getFinalCount(FinalState.LANDED),
                            member.commit()));
        }
    }

    private void invalidateBuildsIncluding(PendingChange change) {
        builds.getGroups().refutePathsWith(List.of(change));
        for (PendingChange dependent : change.getDependents()) {
            if (mainline.isLanding(dependent.getId())) {
                // It is requeued, and lands from a pass without the change.
                builds.refuteBuilds(dependent, change, false);
            } else if (dependent.getBuilds().stream().anyMatch(build -> build.includesDependency(change))) {
                invalidateBuilds(dependent);
            }
        }
    }

    private void invalidateBuilds(PendingChange change) {
        state.events.add(new MainlineEvent.BuildsInvalidated(change.getId()));
        builds.invalidateBuilds(change);
    }

    private void rejectChange(MainlineCommand.RejectChange command) throws CommandRejectedException {
        requireIdleMainline(command.mainlineCommit());
        PendingChange change = state.requirePendingChange(command.change());
        if (change.hasDependencies() && !RequeuedChanges.canLandFirst(change)) {
            throw new CommandRejectedException(INSUFFICIENT_EVIDENCE, "change " + change + " has dependencies");
        }
        if (change.hasDependencies()) {
            verdicts.getOrder().endRequeues(List.of(change.getId()));
        }
        verdicts.rejectChange(change, new Verdict.Failed(command.reason(), command.message(), null, null, null));
    }

    private void updateMainline(MainlineCommand.UpdateMainline command) throws CommandRejectedException {
        MainlineUpdate update = command.update();
        String oldCommit = update.oldCommit();
        requireIdleMainline(oldCommit);
        if (oldCommit != null && command.expectedSequence() != state.nextSequence) {
            throw new CommandRejectedException(
                    Rejection.Reason.STALE_ANALYSIS, "the queue changed during the analysis of " + update.commit());
        }
        mainline.rollbacks = mainline.rollbacks.withFollowedMove(update.commit());
        mainline.commit = update.commit();
        if (state.getRules().orderRules().countsDirectPushes()
                && oldCommit != null
                && !oldCommit.equals(update.commit())) {
            mainline.position++;
        }
        if (state.getRules().orderRules().tracksAnalysisConflicts()) {
            mainline.analysisConflicts.invalidateAnalyses(List.of(), state.nextSequence + 1);
        }
        state.events.add(new MainlineEvent.MainlineUpdated(update));
        update.landedChanges().forEach(member -> landChange(member, command.landsWithoutBuild()));
        attributor.recordDirectPush(update.targets());

        TargetSet affectedTargets = TargetSet.of(update.targets());
        for (PendingChange change : List.copyOf(state.graph.getChanges())) {
            if (change.holdReason != null
                    || !affectedTargets.intersects(change.getSpec().targets())) {
                continue;
            }
            if (update.rewritten()) {
                holds.holdChange(change, HoldReason.MAINLINE_REWRITTEN);
            } else if (change.fundedBuildCount > 0) {
                invalidateBuilds(change);
            }
        }
        if (update.extendsGraph()) {
            widenAffectedChanges(affectedTargets);
        }
        if (oldCommit != null && update.rewritten()) {
            mainline.lastRewrite = new MainlineRewrite(oldCommit, update.commit(), state.getTimeMs());
        }
        updateRewriteConflicts(update.unmergeableChanges());
    }

    private void widenAffectedChanges(TargetSet affectedTargets) {
        state.getPendingAndHeldChanges().stream()
                .filter(change -> !change.getSpec().affectsAllTargets()
                        && affectedTargets.intersects(change.getSpec().targets()))
                .toList()
                .forEach(holds::widenTargets);
        holds.releaseDueChanges();
    }

    private void updateRewriteConflicts(List<ChangeId> unmergeableChanges) {
        for (ChangeId id : unmergeableChanges) {
            PendingChange change = state.findUndecidedChange(id);
            if (change != null
                    && change.holdReason != HoldReason.REWRITE_CONFLICT
                    && change.holdReason != HoldReason.CONTAINED) {
                holds.holdChange(change, HoldReason.REWRITE_CONFLICT);
            }
        }
        releaseOtherChanges(HoldReason.REWRITE_CONFLICT, unmergeableChanges);
    }

    /** Ends the holds for {@code reason}, except those of {@code heldChanges}. */
    private void releaseOtherChanges(HoldReason reason, List<ChangeId> heldChanges) {
        Set<ChangeId> heldIds = Set.copyOf(heldChanges);
        Predicate<PendingChange> isResolved =
                change -> change.holdReason == reason && !heldIds.contains(change.getId());
        holds.releaseChanges(isResolved);
        mainline.getHeldChanges().stream()
                .filter(isResolved)
                .forEachOrdered(change -> holds.holdChange(change, HoldReason.PARENT_HELD));
    }

    private void requireIdleMainline(@Nullable String expectedCommit) throws CommandRejectedException {
        if (mainline.intent != null) {
            throw new CommandRejectedException(STALE_MAINLINE, "intent " + mainline.intent.id() + " is open");
        }
        if (!Objects.equals(mainline.commit, expectedCommit)) {
            throw new CommandRejectedException(
                    STALE_MAINLINE, "the mainline is at " + mainline.commit + ", not at " + expectedCommit);
        }
    }
}
