package io.mergeq.faults.pulls;

import com.google.common.base.Ascii;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.faults.FaultInjector;
import io.mergeq.faults.TaskGroup;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Starts scenarios at random times, injects faults meanwhile, and checks the outcome. */
record PullRequestRun(Deployment deployment, long seed) {
    private static final double APPROVED_SHARE = 0.6;

    /**
     * Runs {@code scenarioCount} scenarios, which begin with one of each kind.
     *
     * @param faults are injected in turn, {@code faultInterval} apart, until the last scenario has started; each at least once
     */
    List<CheckResult> runScenarios(
            int scenarioCount,
            double ratePerHour,
            List<FaultInjector.Action> faults,
            Duration faultInterval,
            int budget)
            throws IOException, InterruptedException {
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        AtomicBoolean starting = new AtomicBoolean(true);
        AtomicBoolean running = new AtomicBoolean(true);
        try (TaskGroup tasks = new TaskGroup();
                TaskGroup scenarios = new TaskGroup()) {
            tasks.startTask(() -> deployment.getSampler().sampleWhile(running::get));
            tasks.startTask(() -> {
                for (int index = 0; index < faults.size() || (starting.get() && !faults.isEmpty()); index++) {
                    Thread.sleep(faultInterval.toMillis());
                    faults.get(index % faults.size()).run();
                }
            });
            tasks.startTask(() -> {
                startScenarios(scenarios, scenarioCount, ratePerHour, failures);
                starting.set(false);
                scenarios.awaitTasks();
                Polling.waitUntil(() -> deployment.getSampler().findLiveBuilds().isEmpty(), Duration.ofMinutes(2));
                running.set(false);
            });
            tasks.awaitTasks();
        }
        List<CheckResult> checks = new ArrayList<>();
        checks.add(CheckResult.ofViolations(
                "scenarios",
                "code host",
                "all " + scenarioCount + " scenarios reached their expected states",
                List.copyOf(failures)));
        checks.addAll(new MainlineAudit(deployment).checkMainline());
        checks.addAll(deployment.getSampler().checkProcesses(budget));
        checks.addAll(deployment.queryHost(TestHost::checkTraffic));
        return checks;
    }

    private void startScenarios(TaskGroup scenarios, int scenarioCount, double ratePerHour, Queue<String> failures)
            throws InterruptedException {
        Random random = new Random(seed);
        Scenario.Kind[] kinds = Scenario.Kind.values();
        for (int index = 0; index < scenarioCount; index++) {
            Scenario.Kind randomKind =
                    random.nextDouble() < APPROVED_SHARE ? Scenario.Kind.APPROVED : kinds[random.nextInt(kinds.length)];
            Scenario.Kind kind = index < kinds.length ? kinds[index] : randomKind;
            String module = TestRepository.selectModule(random);
            Scenario scenario = new Scenario(
                    deployment,
                    TestHost.WRITERS.get(random.nextInt(TestHost.WRITERS.size())),
                    Ascii.toLowerCase(kind.name()) + "-" + index,
                    module);
            scenarios.startTask(() -> {
                try {
                    scenario.runScenario(kind);
                } catch (RuntimeException e) {
                    failures.add(scenario.name() + ": " + e.getMessage());
                }
            });
            Thread.sleep(
                    Math.round(random.nextExponential() * Duration.ofHours(1).toMillis() / ratePerHour));
        }
    }
}
