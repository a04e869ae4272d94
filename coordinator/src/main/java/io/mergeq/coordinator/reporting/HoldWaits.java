package io.mergeq.coordinator.reporting;

import static io.mergeq.api.NextStep.Actor.AUTHOR;
import static io.mergeq.api.NextStep.Actor.NOBODY;

import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.Hold;
import io.mergeq.api.NextStep;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;

/** Says why a change is held, and what releases it. */
final class HoldWaits {
    private static final int MAX_NAMED_CHANGES = 3;

    private HoldWaits() {}

    /** Returns a clause that can follow "held because". */
    static String describeReason(HoldReason hold) {
        return hold == HoldReason.CONTAINED
                ? "its commits are part of another change"
                : StatusMapper.convertEnum(hold, Hold.class).getDescription();
    }

    static WaitStatus describeHold(QueueView queue, PendingChange change, HoldReason hold) {
        return new WaitStatus(WaitReason.HELD, "Held because " + formatSummary(queue, change, hold))
                .withNextStep(getNextStep(queue, change, hold));
    }

    /** Returns the changes in the queue whose verdicts end the hold of {@code change}, or none unless that is a held suspect. */
    static List<PendingChange> listFormerDependencies(QueueView queue, PendingChange change) {
        if (change.getHoldReason() != HoldReason.SUSPECTED) {
            return List.of();
        }
        return queue.getPendingChanges().stream()
                .takeWhile(other -> other.getRank() < change.getRank())
                .filter(other -> queue.getRules().orderRules().isFormerDependency(other, change)
                        && !change.getSpec().getSharedTargets(other.getSpec()).isEmpty())
                .toList();
    }

    private static String formatSummary(QueueView queue, PendingChange change, HoldReason hold) {
        return switch (hold) {
            case MAINLINE_BROKEN ->
                "builds fail without this change too. It returns to its order of acceptance when they recover.";
            case UNCONFIRMED, DEFERRED -> describeReason(hold) + ".";
            case CONTAINED ->
                "its commits are part of change "
                        + listAwaitedChanges(queue, change).get(0) + ".";
            default ->
                describeReason(hold) + ". On release it "
                        + (change.getPosition().isDisplaced()
                                ? "returns to its order of acceptance"
                                : "re-enters at the end of the queue")
                        + " and needs new builds.";
        };
    }

    static NextStep getNextStep(QueueView queue, PendingChange change, HoldReason hold) {
        return switch (hold) {
            case MAINLINE_BROKEN -> WaitStatus.OUTAGE_STEP;
            case MAINLINE_UNVERIFIED, MAINLINE_REWRITTEN ->
                NOBODY.createStep("It is released when a build of the mainline alone has passed.");
            case REWRITE_CONFLICT ->
                AUTHOR.createStep("Rebase it onto the mainline, and queue it again."
                        + " Otherwise it fails after 24 hours, unless the removed content returns.");
            case PARENT_HELD ->
                NOBODY.createStep("It is released with its parent "
                        + change.getSpec().parent() + ", whose explanation says when, and who should act on that.");
            case GRAPH_EXTENDED -> NOBODY.createStep("It is released at once, and then affects all targets.");
            case SUSPECTED ->
                NOBODY.createStep("It is released when the earlier changes on its targets"
                        + formatIds(listFormerDependencies(queue, change).stream()
                                .map(PendingChange::getId)
                                .toList())
                        + " have left the queue, and new builds then decide it. "
                        + WaitStatus.EARLY_FIX_ADVICE);
            case PREREQUISITE_HELD ->
                NOBODY.createStep("It is released when the earlier changes that it may need"
                        + formatIds(listAwaitedChanges(queue, change))
                        + " have returned or failed, and is then built behind them.");
            case CONTAINED -> NOBODY.createStep("It fails as empty_diff if that change lands, and is built otherwise.");
            case UNCONFIRMED ->
                AUTHOR.createStep("If it should still land, its submitter or an administrator runs 'mergeq confirm "
                        + change.getId() + "', and it returns to its order of acceptance. Otherwise cancel it.");
            case COMMIT_MISSING ->
                AUTHOR.createStep("Push the same commit again, which releases it, or cancel the change.");
            case UNVERIFIED -> NOBODY.createStep("It enters the queue once a build has tested it.");
            case DEFERRED ->
                NOBODY.createStep(
                        "It enters the queue when slots are spare, or when its turn in the minimum share has come."
                                + " If it cannot wait, an administrator can mark it urgent.");
        };
    }

    private static List<ChangeId> listAwaitedChanges(QueueView queue, PendingChange change) {
        return change.getHoldHistory().awaitedChanges().stream()
                .filter(id -> queue.findUndecidedChange(id) != null)
                .toList();
    }

    private static String formatIds(List<ChangeId> ids) {
        return ids.isEmpty() ? "" : " (" + GroupWaits.formatIds(ids, MAX_NAMED_CHANGES) + ")";
    }
}
