package io.mergeq.core;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that restores a snapshot rebuilds its indexes, and must still give the results of one that never restarts. */
class RestoredReplicaTest {
    private static final int STEP_COUNT = 150;

    /** The first landing removes the head from the index of probes, and a restore adds it back. */
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V2, RulesVersion.V3})
    void landingEvaluatesTheSameChangesAfterARestore(int rulesVersion) {
        TestQueue queue = TestQueue.createWithRules(rulesVersion);
        List.of("d1", "d2", "d3").forEach(id -> queue.submitChange(id, "t"));
        queue.submitChange("head", "a", "t");
        queue.submitChange("dependent", "a");
        queue.finishBuild(queue.fundBuild("head", BuildKind.PROBE), BuildResult.FAILED, "a");
        queue.finishBuild(queue.fundPath("dependent"), BuildResult.FAILED, "a");
        // A change with dependencies is evaluated only once it has this many conclusive builds.
        queue.applyCommand(new Command.RequirePasses(new ChangeId("head"), VerdictRules.MAX_REQUIRED_PASSES));
        for (int count = 1; count < TestQueue.MAX_MATCHING_FAILURES; count++) {
            queue.finishBuild(queue.fundPath("head"), BuildResult.PASSED);
        }
        queue.failChange("head");
        queue.landChange("d1");
        // The failure is now deferred without evidence, so the next evaluation ends the deferral.
        queue.cancelChange("dependent");
        queue.replicas.restoreReplica();
        queue.landChange("d2");

        queue.replicas.assertSameState();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("restore.seeds", 300));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replicaThatRestoresAtRandomStepsAgrees(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ReplicaPair replicas = new ReplicaPair(seed % 3 == 0 ? RulesVersion.V3 : RulesVersion.V2);
        RandomScenario scenario = new RandomScenario(random, replicas);
        scenario.openQueue(/* hasRepository= */ seed % 2 == 1);
        int restoreInterval = random.nextInt(1, 20);
        int upgradeStep = seed % 3 == 1 ? random.nextInt(STEP_COUNT) : -1;
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == upgradeStep) {
                replicas.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V3));
            }
            scenario.runStep();
            replicas.assertSameState();
            if (random.nextInt(restoreInterval) == 0) {
                replicas.restoreReplica();
            }
        }
    }
}
