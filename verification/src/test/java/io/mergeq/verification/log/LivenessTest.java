package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.RulesVersion;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Once the faults end, every change becomes final within a bounded number of builds, and no valid change fails. */
class LivenessTest {
    /** It includes checks, and the repeated tests of workers that stay broken. */
    private static final int MAX_BUILDS_PER_CHANGE = 100;

    private static final int MAX_MINUTES = 240;
    private static final int RULES_VERSION = Integer.getInteger("liveness.rulesVersion", RulesVersion.LATEST);

    static LongStream listSeeds() {
        return LongStream.range(Long.getLong("liveness.firstSeed", 0), Long.getLong("liveness.endSeed", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyChangeReachesTheRightFinalState(long seed) {
        RandomFaults faults = new RandomFaults(seed, /* hasFix= */ true, RULES_VERSION);
        faults.runSchedule();
        assertRightFinalStates(faults, seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyChangeReachesTheRightFinalStateIfTheBreakageEndsByItself(long seed) {
        RandomFaults faults = new RandomFaults(seed, /* hasFix= */ false, RULES_VERSION);
        faults.runSchedule();
        faults.repairMainline();
        assertRightFinalStates(faults, seed);
    }

    private static void assertRightFinalStates(RandomFaults faults, long seed) {
        VirtualFarm farm = faults.farm;
        long maxBuildId = farm.queue.getLastBuildId() + (long) MAX_BUILDS_PER_CHANGE * faults.changes.size();

        for (int minute = 0;
                minute < MAX_MINUTES
                        && farm.queue.countPendingAndHeldChanges() > 0
                        && farm.queue.getLastBuildId() <= maxBuildId;
                minute++) {
            farm.runMinutes(1);
        }

        assertThat(farm.queue.getPendingAndHeldChanges())
                .as("pending changes of seed %d", seed)
                .isEmpty();
        List<String> landedIds = farm.listChanges(FinalState.LANDED);
        assertThat(farm.listChanges(FinalState.FAILED))
                .as("failed changes of seed %d", seed)
                .noneMatch(id -> faults.isValid(faults.changes.get(id), landedIds));
        assertThat(landedIds.stream().map(faults.changes::get))
                .as("later changes of seed %d that won a conflict", seed)
                .noneMatch(change -> change.kind() == RandomFaults.Kind.CONFLICTS_WITH_OTHER
                        && faults.isValid(
                                faults.changes.get(change.other()),
                                landedIds.stream()
                                        .filter(id -> !id.equals(change.id()))
                                        .toList())
                        && !mayOvertake(farm, change.id(), change.other()));
    }

    /** A change may pass an earlier one by a move, past a suspect, or if only the earlier one was held for a broken target. */
    private static boolean mayOvertake(VirtualFarm farm, String laterId, String earlierId) {
        Set<String> earlierReasons = findHoldReasons(farm, earlierId);
        return farm.listEvents(LogEvent.ChangeMoved.class).stream()
                        .anyMatch(moved -> moved.change().equals(laterId))
                || !Set.of("mainline_broken").containsAll(earlierReasons)
                || (!earlierReasons.isEmpty() && !findHoldReasons(farm, laterId).contains("mainline_broken"));
    }

    private static Set<String> findHoldReasons(VirtualFarm farm, String id) {
        return farm.listEvents(LogEvent.ChangeHeld.class).stream()
                .filter(held -> held.change().equals(id))
                .map(LogEvent.ChangeHeld::reason)
                .collect(Collectors.toSet());
    }
}
