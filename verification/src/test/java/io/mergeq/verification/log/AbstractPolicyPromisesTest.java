package io.mergeq.verification.log;

import static io.mergeq.verification.log.SimulatorTest.runPolicy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CaseFormat;
import io.mergeq.api.events.LogEntry;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.metrics.MetricsCollector;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs a policy on every profile. Each policy has its own class, so that they run in parallel. */
abstract class AbstractPolicyPromisesTest {
    private static final int CHANGE_COUNT = 120;

    private final Policy policy;

    AbstractPolicyPromisesTest(Policy policy) {
        this.policy = policy;
    }

    static String getClassName(Policy policy) {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, policy.name()) + "PromisesTest";
    }

    @ParameterizedTest
    @EnumSource
    void keepsEveryPromise(Profile profile) {
        Workload workload = generateShortWorkload(profile);
        List<LogEntry> log = new ArrayList<>();

        Metrics metrics = runPolicy(workload, policy, log);

        assertThat(HistoryChecker.forSimulation(workload).checkLog(log).violation())
                .isNull();
        assertThat(HistoryChecker.forCluster(0).checkLog(log).violation()).isNull();
        MetricsCollector collector = new MetricsCollector(workload);
        log.forEach(collector::recordEntry);
        assertThat(collector.computeMetrics()).isEqualTo(metrics);
        assertThat(metrics.landed()).isGreaterThan(metrics.changes() / 2);
    }

    @Test
    void isDeterministic() {
        List<LogEntry> firstLog = new ArrayList<>();
        List<LogEntry> secondLog = new ArrayList<>();

        runPolicy(generateShortWorkload(Profile.FLAKY), policy, firstLog);
        runPolicy(generateShortWorkload(Profile.FLAKY), policy, secondLog);

        assertThat(secondLog).isNotEmpty().isEqualTo(firstLog);
    }

    LoadDescription describeLoad(Profile profile) {
        return profile.getDescription();
    }

    private Workload generateShortWorkload(Profile profile) {
        LoadDescription load = describeLoad(profile);
        return WorkloadGenerator.generateWorkload(
                load.withValue(LoadParameter.HOURS, CHANGE_COUNT / load.getValue(LoadParameter.CHANGES_PER_HOUR))
                        .withValue(LoadParameter.BUDGET, CHANGE_COUNT)
                        .withValue(LoadParameter.EPISODE_START_S, 240),
                1);
    }
}
