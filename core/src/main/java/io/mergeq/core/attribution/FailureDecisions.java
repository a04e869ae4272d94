package io.mergeq.core.attribution;

import static io.mergeq.core.command.CommandRejectedException.requireCondition;
import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Applies the leader's decisions. It checks that the evidence exists, matches and is current, but not whether it suffices. */
final class FailureDecisions {
    private final QueueState state;
    private final VerdictManager verdicts;

    FailureDecisions(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    void applyDecision(PendingChange change, FailureDecision decision) throws CommandRejectedException {
        DeferredFailure deferred = change.deferredFailure;
        if (deferred == null) {
            throw new CommandRejectedException(INSUFFICIENT_EVIDENCE, "change " + change + " has no deferred failure");
        }
        if (decision instanceof FailureDecision.Confirm evidence) {
            confirmFailure(change, deferred, evidence);
        } else if (decision instanceof FailureDecision.ApplyRejection) {
            Verdict.Failed rejection = deferred.rejection();
            requireCondition(
                    rejection != null && !change.hasDependencies(),
                    INSUFFICIENT_EVIDENCE,
                    () -> "git has not refused change " + change);
            verdicts.resolveChange(change, Objects.requireNonNull(rejection));
        } else if (decision instanceof FailureDecision.AwaitPrerequisites wait) {
            awaitPrerequisites(change, wait.prerequisites());
        } else if (decision instanceof FailureDecision.HoldForSlowdown) {
            requireCondition(
                    change.conclusiveBuilds.stream()
                            .anyMatch(build -> build.getRecord().isTimeout()),
                    INSUFFICIENT_EVIDENCE,
                    () -> "no build of change " + change + " has timed out");
            verdicts.getHolds().holdForSlowdown(change);
        } else {
            change.deferredFailure = null;
            verdicts.scheduleEvaluation(change);
        }
    }

    /** Keeps of each check only the targets that can matter to {@code change}, because a check may have thousands. */
    void retainChecks(PendingChange change, List<BuildId> checkIds) throws CommandRejectedException {
        if (checkIds.size() > AttributionCommand.RetainChecks.MAX_CHECK_COUNT) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT,
                    "checks must have at most " + AttributionCommand.RetainChecks.MAX_CHECK_COUNT + " elements, got "
                            + checkIds.size());
        }
        List<String> inputTargets = change.listInputTargets();
        List<AttributionCheck> checks = new ArrayList<>();
        for (BuildId id : checkIds) {
            AttributionCheck check = requirePassedCheck(change, id);
            List<String> targets = inputTargets.contains(ChangeSpec.ALL_TARGETS)
                    ? check.targets()
                    : inputTargets.stream().filter(check::coversTarget).toList();
            requireCondition(
                    !targets.isEmpty(),
                    INSUFFICIENT_EVIDENCE,
                    () -> "check " + id + " builds no target of change " + change);
            checks.add(check.withTargets(targets));
        }
        change.retainedChecks = List.copyOf(checks);
    }

    private void confirmFailure(PendingChange change, DeferredFailure deferred, FailureDecision.Confirm evidence)
            throws CommandRejectedException {
        Set<Build> builds =
                new LinkedHashSet<>(List.of(requireFailedBuild(change, change.getId(), evidence.decidingBuild())));
        for (FailureDecision.SupportingBuild supporting : evidence.supportingBuilds()) {
            builds.add(requireFailedBuild(change, supporting.head(), supporting.build()));
        }
        Verdict.Failed failed = createVerdict(change, deferred, builds);
        boolean matchingOnly = state.getRules().evidenceRules().requiresMatchingEvidence();
        if (matchingOnly) {
            for (Build build : builds) {
                requireCondition(
                        !BuildFailure.of(build).isRefuted(),
                        INSUFFICIENT_EVIDENCE,
                        () -> "an assumption of build " + build.getId() + " was wrong on its failed targets");
            }
        }
        List<BuildFailure> ownFailures = builds.stream()
                .filter(build -> build.getMembers().equals(List.of(change)))
                .map(BuildFailure::of)
                .filter(failure -> !state.attribution.hasMainlineFaultOn(failure.getTargets()))
                .toList();
        requireCondition(
                !ownFailures.isEmpty(),
                INSUFFICIENT_EVIDENCE,
                () -> "the mainline has a fault on the failed targets of change " + change);
        for (BuildId id : evidence.checks()) {
            AttributionCheck check = requirePassedCheck(change, id);
            requireCondition(
                    ownFailures.stream()
                            .anyMatch(failure -> failure.precedesCheck(check)
                                    && failure.getTargets().stream().anyMatch(check::coversTarget)),
                    INSUFFICIENT_EVIDENCE,
                    () -> "check " + id + " follows no named failure of change " + change + " on its targets");
        }
        state.events.add(new AttributionEvent.FailureConfirmed(
                change.getId(), builds.stream().map(Build::getId).toList(), evidence.checks(), matchingOnly));
        verdicts.resolveChange(change, evidence.hint() == null ? failed : failed.withHint(evidence.hint()));
    }

    /** The first of {@code builds} is the deciding one. */
    private Verdict.Failed createVerdict(PendingChange change, DeferredFailure deferred, Set<Build> builds)
            throws CommandRejectedException {
        Build deciding = builds.iterator().next();
        for (MatchingFailure failure : VerdictRules.findMatchingFailures(change)) {
            if (failure.build() == deciding) {
                return failure.createVerdict(state.mainline.getMode(), deferred);
            }
        }
        List<Build> losses = VerdictRules.findMatchingLosses(change);
        requireCondition(
                losses.contains(deciding),
                INSUFFICIENT_EVIDENCE,
                () -> "the assumptions of build " + deciding.getId() + " have not held, or change " + change
                        + " has a pass");
        String message = builds.stream().filter(losses::contains).count()
                + " builds were lost although a check of the mainline passed";
        return new Verdict.Failed(FailureReason.BUILDS_LOST, message, null, null, null);
    }

    private Build requireFailedBuild(PendingChange change, ChangeId headId, BuildId id)
            throws CommandRejectedException {
        PendingChange head = state.findPendingChange(headId);
        return Stream.ofNullable(head)
                .flatMap(found -> Stream.concat(
                        found.conclusiveBuilds.stream().filter(BuildFailure::hasFailedCommand),
                        found.inconclusiveBuilds.stream().filter(BuildFailure::isAttributableLoss)))
                .filter(build -> build.getId().equals(id) && (head == change || build.includesDependency(change)))
                .findFirst()
                .orElseThrow(() -> new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE,
                        "build " + id + " of " + headId + " is no valid failure with change " + change
                                + " in its tree"));
    }

    private AttributionCheck requirePassedCheck(PendingChange change, BuildId id) throws CommandRejectedException {
        return state.attribution.listPassedChecks(change).stream()
                .filter(check -> check.build().equals(id))
                .findFirst()
                .orElseThrow(() -> new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE, "build " + id + " is no recent or retained passed check"));
    }

    private void awaitPrerequisites(PendingChange change, List<ChangeId> ids) throws CommandRejectedException {
        Set<ChangeId> idSet = Set.copyOf(ids);
        List<PendingChange> prerequisites = state.listDisplacedPredecessors(change).stream()
                .filter(other -> idSet.contains(other.getId()))
                .toList();
        requireCondition(
                !prerequisites.isEmpty(),
                INSUFFICIENT_EVIDENCE,
                () -> "none of " + ids + " is missing from the builds of change " + change);
        if (change.isUrgent() || change.isPrioritized()) {
            verdicts.clearPriority(change);
        } else {
            verdicts.getHolds().holdForPrerequisites(change, prerequisites);
        }
    }
}
