package io.mergeq.coordinator.submission;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.mergeq.api.HealthProblem;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.git.GitException;
import io.mergeq.git.submission.CommitPins;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Pushes the pins that the remote has lost. Only the coordinator that accepted a change may have its commit, so the followers
 * try too while the leader reports a commit as missing. If none has it, the change is held, so that it blocks no other. One thread runs the rounds.
 */
final class PinRepair {
    private static final int MAX_NAMED_CHANGES = 10;

    /** Leaves the followers time for two rounds. */
    static final int ROUNDS_BEFORE_HOLD = 4;

    private final QueueService service;
    private final CommitPins pins;
    private final ClusterHealth health;

    /** The changes whose commit the leader's latest round did not find, each with the number of such consecutive rounds. */
    private volatile Map<ChangeId, Integer> missingRoundCounts = Map.of();

    PinRepair(QueueService service, CommitPins pins, ClusterHealth health) {
        this.service = service;
        this.pins = pins;
        this.health = health;
        health.addCheck(HealthProblem.Kind.COMMIT_MISSING, this::findProblem);
    }

    /** Returns whether this coordinator should run a round. The loss of a pin causes no event. */
    boolean isDue(boolean isLeader) {
        return isLeader
                ? service.readCopy((queue, submissions) -> queue.countPendingAndHeldChanges() > 0)
                        .join()
                : health.findProblem(HealthProblem.Kind.COMMIT_MISSING).isPresent();
    }

    void runRound(CommitPins.Listing listing, String mainlineCommit, boolean isLeader) throws GitException {
        // Until its claim of the fence, a restored queue may have another cluster's repository.
        if (!listing.queue().awaitsFence()) {
            List<ChangeId> ids = pins.restoreLostPins(listing, mainlineCommit);
            Map<ChangeId, Integer> earlierCounts = missingRoundCounts;
            missingRoundCounts = isLeader ? Maps.toMap(ids, id -> earlierCounts.getOrDefault(id, 0) + 1) : Map.of();
            if (isLeader) {
                updateHolds(missingRoundCounts);
            }
        }
    }

    /** A rejected command is repeated in the next round. */
    private void updateHolds(Map<ChangeId, Integer> roundCounts) {
        service.readState(queue -> {
                    Set<ChangeId> heldIds = queue.getMainline()
                            .streamHeldChanges(HoldReason.COMMIT_MISSING)
                            .map(PendingChange::getId)
                            .collect(Collectors.toSet());
                    List<ChangeId> dueIds = roundCounts.keySet().stream()
                            .filter(id -> heldIds.contains(id)
                                    || (roundCounts.getOrDefault(id, 0) >= ROUNDS_BEFORE_HOLD
                                            && Optional.ofNullable(queue.findUndecidedChange(id))
                                                    .filter(PendingChange::needsBuilds)
                                                    .isPresent()))
                            .toList();
                    return Optional.of(dueIds).filter(ids -> !heldIds.equals(Set.copyOf(ids)));
                })
                .join()
                .ifPresent(ids -> service.executeCommand(new MainlineCommand.SetMissingCommits(ids))
                        .join());
    }

    private Optional<String> findProblem() {
        Set<ChangeId> ids = missingRoundCounts.keySet();
        if (ids.isEmpty() || !service.getNodeStatus().isLeader()) {
            return Optional.empty();
        }
        return Optional.of("the git remote has lost the commits of " + ids.size()
                + " pending changes; push their branches again, or cancel them: "
                + String.join(", ", Iterables.transform(Iterables.limit(ids, MAX_NAMED_CHANGES), ChangeId::value)));
    }
}
