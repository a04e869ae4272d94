package io.mergeq.replication.raft;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartSimulationTest {
    /** {@code -Dmergeq.restartSeeds=N} runs more seeds. */
    private static final int SEED_COUNT = Integer.getInteger("mergeq.restartSeeds", 100);

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void restartsAreSafeAndNeedNoDeadNode(int memberCount) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                new RestartSimulation(seed, memberCount).runScenario();
            } catch (AssertionError e) {
                throw new AssertionError(
                        "seed " + seed + " with " + memberCount + " members violates " + e.getMessage(), e);
            }
        }
    }
}
