package io.mergeq.coordinator.simulation;

import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.PendingLimits;
import io.mergeq.core.model.QueueName;
import io.mergeq.planner.Policy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The machines of one simulation. The coordinators disagree on the lease duration. */
final class SimulatedCluster {
    private static final List<Long> LEASE_DURATIONS_MS = List.of(12_000L, 30_000L, 60_000L);

    /** Plain batching forms groups whenever slots are scarce, whereas the default policy may never find that they pay. */
    record Planning(Policy policy, int maxGroupSize) {
        static final Planning WITHOUT_GROUPS = new Planning(Policy.DEFAULT, 1);
        static final List<Planning> VARIANTS =
                List.of(WITHOUT_GROUPS, new Planning(Policy.DEFAULT, 8), new Planning(Policy.BATCH, 4));
    }

    final Environment environment;
    final Path directory;
    final Network network;
    final Monitor monitor;
    final Consensus consensus;
    final Planning planning;
    final Map<String, CoordinatorHost> coordinators = new TreeMap<>();
    final List<WorkerHost> workers = new ArrayList<>();
    final List<Coroutine> coroutines = new ArrayList<>();

    /** The default queue is the first. */
    final List<QueueName> queues;

    /** Empty if the queues land without a repository. */
    final Map<QueueName, SimulatedRemote> remotes = new LinkedHashMap<>();

    /** Null if the remote requires no jobs. */
    SimulatedJobs jobs;

    /** Runs when a lander's push arrives at the remote. */
    Runnable pushListener = () -> {};

    /** Starts the coordinators, which write their snapshots in {@code directory}. */
    SimulatedCluster(
            Environment environment,
            Path directory,
            int coordinatorCount,
            int budget,
            boolean usesGit,
            Planning planning,
            List<QueueName> queues) {
        this.queues = queues;
        this.planning = planning;
        this.environment = environment;
        this.directory = directory;
        this.network = new Network(environment);
        this.monitor = new Monitor(environment, queues);
        this.consensus = new Consensus(environment, network, monitor::recordCommit);
        if (usesGit) {
            queues.forEach(queue -> remotes.put(queue, new SimulatedRemote(environment)));
            remotes.forEach(
                    (queue, remote) -> monitor.addInvariant(new RemoteInvariant(monitor.observed, queue, remote)));
        }
        List<String> nodeIds = IntStream.range(0, coordinatorCount)
                .mapToObj(index -> "coordinator-" + index)
                .toList();
        for (String nodeId : nodeIds) {
            long leaseMs = environment.drawElement(LEASE_DURATIONS_MS);
            coordinators.put(
                    nodeId,
                    new CoordinatorHost(
                            this,
                            new ControlSettings(
                                    nodeId,
                                    budget,
                                    planning.maxGroupSize(),
                                    planning.policy(),
                                    leaseMs,
                                    5_000,
                                    10_000,
                                    PendingLimits.NONE,
                                    /* usesFence= */ false)));
        }
        coordinators.values().forEach(Host::startProcess);
    }

    void requireJobs() {
        jobs = new SimulatedJobs(remotes.get(QueueName.DEFAULT), monitor.observed);
        monitor.addInvariant(jobs);
    }

    WorkerHost addWorker(int slotCount) {
        List<String> labels = jobs == null ? List.of() : SimulatedJobs.WORKER_LABELS.get(workers.size());
        WorkerHost worker = new WorkerHost(this, "worker-" + workers.size(), slotCount, labels);
        workers.add(worker);
        worker.startProcess();
        return worker;
    }

    List<CoordinatorHost> getCoordinators() {
        return List.copyOf(coordinators.values());
    }

    List<Host> getHosts() {
        return Stream.<Host>concat(coordinators.values().stream(), workers.stream())
                .toList();
    }

    /** Returns the host of the latest leader, or the first coordinator before any election. */
    CoordinatorHost getLeader() {
        return consensus
                .findLatestTerm()
                .map(term -> coordinators.get(term.leader().process.hostName))
                .orElse(getCoordinators().get(0));
    }
}
