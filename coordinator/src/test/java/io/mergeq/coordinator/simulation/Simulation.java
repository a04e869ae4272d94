package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.api.ApiJson;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.QueueView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One seeded run: requests and faults, then a healed cluster that must finish every change and return every slot. */
final class Simulation {
    private static final long FAULT_PHASE_MS = 240_000;
    private static final long COMPLETION_TIMEOUT_MS = 3_600_000;

    /** The summary of a run. Equal seeds give equal results. */
    record Result(
            long logHash,
            long eventCount,
            int landedCount,
            int groupLandedCount,
            long skippingBuildCount,
            int buildCount,
            Set<Enum<?>> coverage) {}

    private final Environment environment;
    private final SimulatedCluster cluster;
    private final SimulatedClient client;

    private Simulation(Environment environment, Path directory, SimulationMode mode) {
        this.environment = environment;
        this.cluster = new SimulatedCluster(
                environment,
                directory,
                environment.drawElement(List.of(1, 3, 3, 3, 5)),
                environment.random.nextInt(1, RandomWorkload.MAX_BUDGET),
                mode == SimulationMode.QUEUES ? environment.drawBoolean(0.5) : mode != SimulationMode.NO_REPOSITORY,
                environment.drawElement(SimulatedCluster.Planning.VARIANTS),
                mode == SimulationMode.QUEUES
                        ? List.of(QueueName.DEFAULT, new QueueName("tools"), new QueueName("release"))
                        : List.of(QueueName.DEFAULT));
        if (mode == SimulationMode.JOBS) {
            cluster.requireJobs();
        }
        cluster.remotes.values().forEach(remote -> remote.tearsPushes = mode == SimulationMode.GIT);
        this.client = new SimulatedClient(cluster);
    }

    /** Runs {@code seed}, and throws an {@link AssertionError} that names it if an invariant is violated. */
    static Result runSeed(long seed, SimulationMode mode, Consumer<String> traceConsumer) {
        return runSeed(seed, mode, traceConsumer, entry -> {});
    }

    /** Also passes the committed log of a successful run to {@code entryConsumer}. */
    static Result runSeed(
            long seed, SimulationMode mode, Consumer<String> traceConsumer, Consumer<byte[]> entryConsumer) {
        Environment environment = new Environment(seed, traceConsumer);
        try {
            Path directory = Files.createTempDirectory("mergeq-simulation");
            Simulation simulation = new Simulation(environment, directory, mode);
            try {
                Result result = simulation.runPhases();
                simulation.cluster.consensus.committedEntries.forEach(
                        entry -> entryConsumer.accept(entry.data().toByteArray()));
                return result;
            } finally {
                simulation.cluster.coroutines.forEach(Coroutine::close);
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException | RuntimeException e) {
            throw new AssertionError(
                    "seed %d failed at %d ms: %s (reproduce: tools/simulate-faults %s--seed %d)"
                            .formatted(
                                    seed,
                                    environment.getNowMs(),
                                    e.getMessage(),
                                    mode == SimulationMode.NO_REPOSITORY ? "" : "--" + ApiJson.formatEnum(mode) + " ",
                                    seed),
                    e);
        }
    }

    private Result runPhases() {
        environment.random.ints(environment.random.nextInt(2, 5), 1, 7).forEach(cluster::addWorker);
        Map<QueueName, RandomWorkload> workloads =
                Maps.toMap(cluster.queues, queue -> new RandomWorkload(cluster, client, queue));
        FaultInjector faults = new FaultInjector(cluster);
        // As in production, submissions are refused until the leader has read the remote.
        while (!isMainlineRecorded()) {
            verify(environment.getNowMs() < FAULT_PHASE_MS, "the mainline was not recorded");
            Maps.filterKeys(workloads, queue -> cluster.monitor.findCommittedView(queue) == null)
                    .values()
                    .forEach(RandomWorkload::setQueue);
            environment.advanceTime(1_000);
        }
        workloads.values().forEach(workload -> workload.scheduleRequests(FAULT_PHASE_MS));
        faults.scheduleFaults(FAULT_PHASE_MS);
        environment.advanceTime(FAULT_PHASE_MS);
        while (!isFinished() && environment.getNowMs() < COMPLETION_TIMEOUT_MS * cluster.queues.size()) {
            workloads.values().forEach(RandomWorkload::resetControls);
            environment.advanceTime(5_000);
        }
        List<QueueStore> replicas =
                cluster.getCoordinators().stream().map(host -> host.store).toList();
        Monitor monitor = cluster.monitor;
        monitor.checkInvariants(invariant -> invariant.checkFinalState(replicas));
        verify(
                isFinished(),
                "requests or sessions remain: %s",
                monitor.getCommittedView().getLedger().getSessions());
        return new Result(
                monitor.computeLogHash(),
                environment.getEventCount(),
                monitor.observed.mainline.size(),
                monitor.observed.countGroupLandings(),
                monitor.observed.executions.values().stream()
                        .filter(execution -> !execution.request.reusedTargets().isEmpty())
                        .count(),
                monitor.observed.executions.size(),
                Sets.union(
                        faults.coverage,
                        cluster.remotes.values().stream()
                                .flatMap(remote -> remote.coverage.stream())
                                .collect(Collectors.toSet())));
    }

    private boolean isMainlineRecorded() {
        return cluster.queues.stream().allMatch(name -> {
            QueueView queue = cluster.monitor.findCommittedView(name);
            SimulatedRemote remote = cluster.remotes.get(name);
            return queue != null
                    && (remote == null
                            || remote.getRefs().tip().equals(queue.getMainline().getCommit()));
        });
    }

    private static boolean isEmpty(QueueView queue) {
        return queue.getPendingAndHeldChanges().isEmpty()
                && queue.getLedger().getChargedBuilds().isEmpty()
                && queue.getLedger().getRuns().isEmpty();
    }

    private boolean isFinished() {
        QueueView queue = cluster.monitor.getCommittedView();
        return environment.getNowMs() > cluster.monitor.observed.faultsEndAtMs
                && client.isIdle()
                && isMainlineRecorded()
                && queue.getCluster().getQueues().stream().allMatch(Simulation::isEmpty)
                && queue.getLedger().getSessions().size() == cluster.workers.size()
                && queue.getLedger().getSessions().stream().noneMatch(WorkerSession::suspected)
                && cluster.getCoordinators().stream()
                        .allMatch(host -> host.log.getAppliedCount() == cluster.consensus.committedEntries.size());
    }
}
