package io.mergeq.coordinator.simulation;

import io.mergeq.coordinator.ControlSettings;
import io.mergeq.planner.Policy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The machines of one simulation. The coordinators disagree on the lease duration. */
final class SimulatedCluster {
    private static final List<Long> LEASE_DURATIONS_MS = List.of(12_000L, 30_000L, 60_000L);

    final Environment environment;
    final Path directory;
    final Network network;
    final Monitor monitor;
    final Consensus consensus;
    final Map<String, CoordinatorHost> coordinators = new TreeMap<>();
    final List<WorkerHost> workers = new ArrayList<>();
    final List<Coroutine> coroutines = new ArrayList<>();

    /** Null if the queue lands without a repository. */
    final SimulatedRemote remote;

    /** Null if the remote requires no jobs. */
    SimulatedJobs jobs;

    /** Runs when a lander's push arrives at the remote. */
    Runnable pushListener = () -> {};

    /** Starts the coordinators, which write their snapshots in {@code directory}. */
    SimulatedCluster(Environment environment, Path directory, int coordinatorCount, int budget, boolean usesGit) {
        this.environment = environment;
        this.directory = directory;
        this.network = new Network(environment);
        this.monitor = new Monitor(environment);
        this.consensus = new Consensus(environment, network, monitor::recordCommit);
        this.remote = usesGit ? new SimulatedRemote(environment) : null;
        if (usesGit) {
            monitor.addInvariant(new RemoteInvariant(monitor.observed, remote));
        }
        List<String> nodeIds = IntStream.range(0, coordinatorCount)
                .mapToObj(index -> "coordinator-" + index)
                .toList();
        for (String nodeId : nodeIds) {
            long leaseMs = environment.drawElement(LEASE_DURATIONS_MS);
            coordinators.put(
                    nodeId,
                    new CoordinatorHost(
                            this, new ControlSettings(nodeId, budget, Policy.DEFAULT, leaseMs, 5_000, 10_000)));
        }
        coordinators.values().forEach(Host::startProcess);
    }

    void requireJobs() {
        jobs = new SimulatedJobs(remote, monitor.observed);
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
