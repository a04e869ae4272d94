package io.mergeq.coordinator.reporting;

import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.Hold;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupRules;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Says with whom a change is built, and why. The first sentence of each text is also a pull request's status. */
final class GroupWaits {
    /** A code host truncates a status after 140 characters. */
    private static final int MAX_NAMED_MEMBERS = 2;

    private GroupWaits() {}

    /** Returns a passed group that lands {@code change} if its remaining assumptions hold. */
    static Optional<Build> findPassedGroup(PendingChange change) {
        return change.getGroups().stream()
                .filter(group -> group.getRecord().result() == BuildResult.PASSED && GroupRules.coversMembers(group))
                .findFirst();
    }

    static WaitStatus describePass(QueueView queue, PendingChange change, Build group) {
        String pass = "A build with " + formatOtherMembers(change, group) + " passed.";
        return queue.getGroups().canLandAfter(group, Set.of())
                ? new WaitStatus(WaitReason.LANDING, pass + " They land together with the next push.")
                : new WaitStatus(
                        WaitReason.DEPENDENCIES, pass + " They land together once their dependencies are final.");
    }

    /** Describes the oldest running build of {@code change} that has other members, preferring one that can land it. */
    static Optional<String> describeRunningGroup(PendingChange change) {
        return change.listRunningBuildsAndGroups().stream()
                .filter(build -> build.getMembers().size() > 1)
                .min(Comparator.comparing(build -> build.getKind() == BuildKind.PROBE))
                .map(group -> "It is being built with " + formatOtherMembers(change, group) + " to save build slots. "
                        + (group.getKind() == BuildKind.PROBE
                                ? "Build " + group.getId() + " only tests them, and a later build lands them."
                                : "If build " + group.getId() + " passes, they land together.")
                        + " If it fails, none of them fails without a build of its own.");
    }

    /** Describes a change that is held as {@link Hold#UNVERIFIED}. Nobody needs to act on that hold. */
    static WaitStatus describeVerification(QueueView queue, PendingChange change) {
        String cause = " It is outside the queue for now, because " + Hold.UNVERIFIED.getDescription() + ".";
        WaitStatus status = change.listRunningBuildsAndGroups().isEmpty()
                ? new WaitStatus(WaitReason.BUDGET, "It waits for a build slot." + cause)
                : new WaitStatus(
                        WaitReason.BUILDING, describeRunningGroup(change).orElse("It is being built.") + cause);
        return status.withNextStep(HoldWaits.getNextStep(queue, change, HoldReason.UNVERIFIED));
    }

    /** Returns a sentence with a leading space, or an empty string unless {@code change} is separated in a queue with groups. */
    static String describeSeparation(QueueView queue, PendingChange change) {
        String reason = change.findSeparationReason();
        return reason == null || GroupRules.getMaxGroupSize(queue) == 1
                ? ""
                : " It needs a build of its own: " + reason;
    }

    private static String formatOtherMembers(PendingChange change, Build group) {
        List<ChangeId> others = group.getSpec().listMemberIds().stream()
                .filter(id -> !id.equals(change.getId()))
                .toList();
        return formatIds(others, MAX_NAMED_MEMBERS);
    }

    /** Names the first {@code limit} of {@code ids}, and counts the others. */
    static String formatIds(List<ChangeId> ids, int limit) {
        return ids.stream().limit(limit).map(ChangeId::value).collect(Collectors.joining(", "))
                + (ids.size() > limit ? " and " + (ids.size() - limit) + " more" : "");
    }
}
