package io.mergeq.core.mainline;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.STALE_MAINLINE;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.Attributor;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.MainlineCommandVisitor;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.HoldManager;
import io.mergeq.core.queue.LandingPause;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.Verdict;
import io.mergeq.core.queue.VerdictManager;
import io.mergeq.core.queue.VerdictRules;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies landing intents, and the moves of the mainline that others make. At most one intent is open. */
@Internal
public final class LandingManager implements MainlineCommandVisitor<CommandRejectedException> {
    private final QueueState state;
    private final MainlineState mainline;
    private final BuildManager builds;
    private final VerdictManager verdicts;
    private final HoldManager holds;
    private final Supplier<Attributor> attributor;

    public LandingManager(
            QueueState state, BuildManager builds, VerdictManager verdicts, Supplier<Attributor> attributor) {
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
        intent.members().forEach(member -> landChange(member, /* withoutBuild= */ false));
    }

    @Override
    public void visit(MainlineCommand.AbandonLanding abandon) throws CommandRejectedException {
        closeIntent(abandon.intentId());
        state.events.add(new MainlineEvent.LandingAbandoned(abandon.intentId(), abandon.reason()));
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
    public void visit(MainlineCommand.RecordFence fence) throws CommandRejectedException {
        requireIdleMainline(fence.mainlineCommit());
        state.controls = state.controls.withFenceEpoch(fence.epoch());
    }

    @Override
    public void visit(MainlineCommand.SetRemoteError error) throws CommandRejectedException {
        mainline.remoteError = error.message();
    }

    @Override
    public void visit(MainlineCommand.RecheckMainline recheck) throws CommandRejectedException {
        attributor.get().requestRecheck();
    }

    private void beginLanding(LandingIntent intent) throws CommandRejectedException {
        requireIdleMainline(intent.baseCommit());
        LandingPause pause = state.getLandingPause();
        if ((pause != null && !pause.allowUrgent()) || intent.members().isEmpty()) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "landing is paused, or the intent has no members");
        }
        Set<PendingChange> earlierMembers = new HashSet<>();
        for (ChangeId id : intent.getChanges()) {
            PendingChange change = state.requirePendingChange(id);
            if (state.isLandingPausedFor(change)) {
                throw new CommandRejectedException(INVALID_ARGUMENT, "landing is paused for change " + id);
            }
            if (!VerdictRules.canLandAfter(change, earlierMembers) || !earlierMembers.add(change)) {
                throw new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE, "change " + id + " cannot land after the members that precede it");
            }
        }
        mainline.intent = intent;
        state.events.add(new MainlineEvent.LandingBegun(intent));
    }

    private LandingIntent closeIntent(String intentId) throws CommandRejectedException {
        LandingIntent intent = mainline.intent;
        if (intent == null || !intent.id().equals(intentId)) {
            throw new CommandRejectedException(STALE_MAINLINE, "intent " + intentId + " is not open");
        }
        mainline.intent = null;
        return intent;
    }

    private void landChange(LandingIntent.Member member, boolean withoutBuild) {
        PendingChange change = state.findUndecidedChange(member.change());
        // A direct push can hold a stack child and only some commits of its parent.
        if (change != null
                && (state.rulesVersion >= RulesVersion.V4
                        || (change.pendingParent == null && !holds.hasHeldParent(change)))) {
            Build pass = withoutBuild ? null : VerdictRules.findEligiblePass(change);
            if (change.pendingParent != null) {
                invalidateBuildsIncluding(change);
            }
            attributor.get().recordLanding(change);
            verdicts.resolveChange(
                    change,
                    new Verdict.Landed(
                            pass == null ? BuildId.UNKNOWN : pass.getId(),
                            state.getFinalCount(FinalState.LANDED),
                            member.commit()));
        }
    }

    /** The tree of each such build also holds the stack parent of {@code change}, which has not landed with it. */
    private void invalidateBuildsIncluding(PendingChange change) {
        for (PendingChange dependent : change.getDependents()) {
            if (dependent.getBuilds().stream().anyMatch(build -> build.includesDependency(change))) {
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
        if (change.hasDependencies()) {
            throw new CommandRejectedException(INSUFFICIENT_EVIDENCE, "change " + change + " has dependencies");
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
        mainline.commit = update.commit();
        if (state.rulesVersion >= RulesVersion.V2) {
            mainline.analysisConflicts.invalidateAnalyses(List.of(), state.nextSequence + 1);
        }
        state.events.add(new MainlineEvent.MainlineUpdated(update));
        update.landedChanges().forEach(member -> landChange(member, command.landsWithoutBuild()));
        attributor.get().recordDirectPush(update.targets());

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
            mainline.lastRewrite = new MainlineRewrite(oldCommit, update.commit(), state.timeMs);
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
        Set<ChangeId> unmergeableIds = Set.copyOf(unmergeableChanges);
        Predicate<PendingChange> isResolvedConflict =
                change -> change.holdReason == HoldReason.REWRITE_CONFLICT && !unmergeableIds.contains(change.getId());
        holds.releaseChanges(isResolvedConflict);
        mainline.getHeldChanges().stream()
                .filter(isResolvedConflict)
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
