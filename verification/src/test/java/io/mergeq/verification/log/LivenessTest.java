package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.queue.FinalState;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Once the faults end, every change becomes final within a bounded number of builds, and no valid change fails. */
class LivenessTest {
    /** It includes checks, and the repeated tests of workers that stay broken. */
    private static final int MAX_BUILDS_PER_CHANGE = 100;

    private static final int MAX_MINUTES = 240;

    static LongStream listSeeds() {
        return LongStream.range(Long.getLong("liveness.firstSeed", 0), Long.getLong("liveness.endSeed", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyChangeReachesTheRightFinalState(long seed) {
        RandomFaults faults = new RandomFaults(seed);
        VirtualFarm farm = faults.farm;
        faults.runSchedule();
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
    }
}
