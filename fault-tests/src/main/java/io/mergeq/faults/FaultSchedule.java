package io.mergeq.faults;

import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.config.Timings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A seeded sequence of faults for the coordinators and, at the same time, one for the workers. Each sequence goes through
 * every combination of fault and target in a random order before it repeats one. The seed fixes the order and the
 * durations; which node leads, and how long recovery takes, vary between runs.
 *
 * <p>One worker at a time can be protected, so that a build on it runs to its end. This changes no fault's kind, time or
 * duration: a fault that is drawn for that worker goes to the next one.
 */
public final class FaultSchedule {
    private static final long RESET_INTERVAL_MS = 50;

    private record Step(Fault fault, boolean targetsLeader) {}

    private final FaultCluster cluster;
    private final FaultInjector injector;
    private final List<Fault> faults;
    private final Timings timings;
    private final Supplier<Optional<String>> protectedWorkerName;

    public FaultSchedule(FaultCluster cluster, FaultInjector injector, List<Fault> faults) {
        this(cluster, injector, faults, Optional::empty);
    }

    FaultSchedule(
            FaultCluster cluster,
            FaultInjector injector,
            List<Fault> faults,
            Supplier<Optional<String>> protectedWorkerName) {
        this.protectedWorkerName = protectedWorkerName;
        this.cluster = cluster;
        this.injector = injector;
        this.faults = List.copyOf(faults);
        this.timings = cluster.getCoordinatorConfig().timings();
    }

    /** Starts faults while {@code shouldContinue} is true, and returns when the last one is undone. */
    public void injectFaults(long seed, BooleanSupplier shouldContinue) throws IOException, InterruptedException {
        Random seeds = new Random(seed);
        try (TaskGroup tasks = new TaskGroup()) {
            for (NodeRole role : NodeRole.values()) {
                Random random = new Random(seeds.nextLong());
                tasks.startTask(() -> injectFaults(role, random, shouldContinue));
            }
            tasks.awaitTasks();
        }
    }

    private void injectFaults(NodeRole role, Random random, BooleanSupplier shouldContinue)
            throws IOException, InterruptedException {
        List<Step> steps = new ArrayList<>();
        faults.stream()
                .filter(fault -> fault.appliesTo(role))
                .forEach(fault -> steps.addAll(List.of(new Step(fault, true), new Step(fault, false))));
        for (int index = 0; !steps.isEmpty() && shouldContinue.getAsBoolean(); index = (index + 1) % steps.size()) {
            if (index == 0) {
                Collections.shuffle(steps, random);
            }
            Step step = steps.get(index);
            Random stepRandom = new Random(random.nextLong());
            Thread.sleep(stepRandom.nextLong(timings.suspicionTimeout().toMillis() / 2));
            long durationMs = drawDurationMs(step.fault(), role, stepRandom);
            LocalNode target = selectTarget(role, step, stepRandom);
            injector.injectFault(step.fault(), target, stepRandom, () -> awaitEndOfFault(target, durationMs));
        }
    }

    private LocalNode selectTarget(NodeRole role, Step step, Random random) {
        List<LocalNode> candidates = new ArrayList<>(cluster.listNodes(role));
        if (role == NodeRole.COORDINATOR) {
            LocalNode leader = cluster.awaitLeader();
            candidates.removeIf(node -> node.equals(leader) != step.targetsLeader());
        }
        int index = random.nextInt(candidates.size());
        boolean isProtected = protectedWorkerName
                .get()
                .equals(Optional.of(candidates.get(index).name()));
        return candidates.get(isProtected ? (index + 1) % candidates.size() : index);
    }

    /**
     * Waits for {@code durationMs}, and meanwhile resets the protected worker's connections to {@code target}. A worker
     * takes 2 s to leave a silent coordinator, so a shorter suspicion timeout would cancel its builds.
     */
    private void awaitEndOfFault(LocalNode target, long durationMs) throws IOException, InterruptedException {
        ProxyNetwork network = cluster.getNetwork();
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
        do {
            network.resetConnections(protectedWorkerName.get().stream()
                    .map(worker -> network.getLink(worker, target.name()))
                    .toList());
            TimeUnit.NANOSECONDS.sleep(
                    Math.min(TimeUnit.MILLISECONDS.toNanos(RESET_INTERVAL_MS), deadlineNs - System.nanoTime()));
        } while (System.nanoTime() - deadlineNs < 0);
    }

    /** Most faults end around the suspicion timeout. A quarter of those that stop renewals end around the lease's expiry. */
    private long drawDurationMs(Fault fault, NodeRole role, Random random) {
        long suspicionMs = timings.suspicionTimeout().toMillis();
        long expiryMs = timings.leaseDuration().plus(timings.leaseMargin()).toMillis();
        if (fault == Fault.PAUSE_PAST_LEASE) {
            return expiryMs + random.nextLong(suspicionMs);
        } else if ((role == NodeRole.WORKER || fault.losesQuorum()) && random.nextInt(4) == 0) {
            return expiryMs + random.nextLong(-2 * suspicionMs, suspicionMs);
        }
        return random.nextLong(suspicionMs / 10, suspicionMs * 3 / 2);
    }
}
