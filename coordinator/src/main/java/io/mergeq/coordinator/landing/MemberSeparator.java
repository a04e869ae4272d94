package io.mergeq.coordinator.landing;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.git.GitException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a group that cannot land whole, by separating the members that may be the cause. No member fails for it: each separated one gets
 * a build of its own, and the others may be grouped again.
 */
final class MemberSeparator {
    /** A code host that cannot be read for one member usually recovers sooner than the group could be built again. */
    static final Duration MAX_BLOCKED_DURATION = Duration.ofMinutes(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(MemberSeparator.class);

    private final LandingQueue queue;
    private final LandingRepository repository;

    /** Since when each group has waited for nothing but some of its members. */
    private Map<BuildId, Instant> blockedSince = Map.of();

    MemberSeparator(LandingQueue queue, LandingRepository repository) {
        this.queue = queue;
        this.repository = repository;
    }

    void separateChanges(List<ChangeId> changes, String reason) {
        LOGGER.info("Separating {} from a group: {}", changes, reason);
        queue.executeCommands(changes.stream()
                .<MainlineCommand>map(id -> new MainlineCommand.SeparateChange(id, reason))
                .toList());
    }

    /**
     * Separates the member of {@code group} that the remote declines, or all if probes show none.
     *
     * @param intent the abandoned intent, or null if probes cannot reach the step that failed
     */
    void separateFailedMembers(LandingUnit group, @Nullable LandingIntent intent, String message) {
        Optional<ChangeId> declinedMember = Optional.empty();
        try {
            if (intent != null && group.changes().size() > 1) {
                declinedMember = repository.findDeclinedMember(intent, group.changes());
            }
        } catch (GitException | RuntimeException e) {
            LOGGER.warn("The probes for build {} failed: {}", group.group(), LandingDiagnosis.describeError(e));
        }
        separateChanges(
                declinedMember.map(List::of).orElseGet(group::listChangeIds),
                (declinedMember.isPresent()
                                ? "the remote refused its commit in build " + group.group()
                                : "build " + group.group() + " could not land")
                        + ": " + message);
    }

    /**
     * Separates the changes of {@code units} that have kept other members of a passed group waiting for too long, and returns whether it did.
     *
     * @param isIsolated tests whether the attempts to land a unit fail
     */
    boolean separateBlockedMembers(
            List<LandingUnit> units, Set<ChangeId> blockedIds, Predicate<ChangeId> isIsolated, Instant now) {
        Map<BuildId, Instant> previousTimes = blockedSince;
        blockedSince = new HashMap<>();
        boolean hasSeparated = false;
        for (LandingUnit unit : units) {
            // A member with its own pass is a unit by itself, for which the rest of its group waits.
            List<ChangeId> ids = unit.listChangeIds().stream()
                    .filter(id -> blockedIds.contains(id) || (unit.group() == null && isIsolated.test(id)))
                    .toList();
            Optional<BuildId> group = ids.isEmpty() ? Optional.empty() : findWaitingGroup(unit, ids);
            if (group.isPresent() && LandingOrder.isIndependent(unit, units)) {
                Instant since = previousTimes.getOrDefault(group.get(), now);
                blockedSince.put(group.get(), since);
                if (Duration.between(since, now).abs().compareTo(MAX_BLOCKED_DURATION) >= 0) {
                    separateChanges(
                            ids,
                            (blockedIds.containsAll(ids) ? "the code host did not let it" : "it could not")
                                    + " land with build " + group.get());
                    hasSeparated = true;
                }
            }
        }
        return hasSeparated;
    }

    /** Returns a passed group that has {@code ids}, which are changes of {@code unit}, and further pending members. */
    private Optional<BuildId> findWaitingGroup(LandingUnit unit, List<ChangeId> ids) {
        if (unit.group() != null) {
            return Optional.of(unit.group())
                    .filter(group -> ids.size() < unit.changes().size());
        }
        return queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(unit.getId()))
                .flatMap(change -> change.getGroups().stream())
                .filter(group -> view.getGroups().getPassedGroups().contains(group)
                        && GroupLedger.listPendingMembers(group).size() > 1)
                .map(Build::getId)
                .findFirst());
    }
}
