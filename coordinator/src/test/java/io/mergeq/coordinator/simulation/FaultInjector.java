package io.mergeq.coordinator.simulation;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Injects overlapping faults, each of which ends by itself. */
final class FaultInjector {
    static final long MAX_DURATION_MS = 100_000;
    private static final long MAX_CLOCK_ERROR_MS = Duration.ofDays(3_650).toMillis();

    enum Fault {
        KILL,
        PAUSE,
        PAUSE_THEN_PARTITION,
        PARTITION,
        ONE_WAY_PARTITION,
        PARTIAL_PARTITION,
        UNRELIABLE_NETWORK,
        ELECTION,
        QUORUM_LOSS,
        COORDINATOR_POWER_LOSS,
        TOTAL_POWER_LOSS,
        EMPTY_DISK,
        OLD_DISK,
        SLOW_DISK,
        WORKER_EMPTY_DISK,
        WORKER_SHUTDOWN,
        CLOCK_JUMP
    }

    /** The faults that were injected, and the steps at which a host failed. */
    final Set<Enum<?>> coverage = new HashSet<>();

    private final SimulatedCluster cluster;
    private final Environment environment;

    FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.environment = cluster.environment;
    }

    /** Schedules faults of a few kinds only, so that frequent restarts do not mask the others in every run. */
    void scheduleFaults(long endMs) {
        SplittableRandom random = environment.random;
        List<Fault> faults = Stream.generate(() -> environment.drawElement(List.of(Fault.values())))
                .limit(random.nextInt(2, 10))
                .toList();
        random.longs(random.nextInt(3, 30), 0, endMs)
                .forEach(delayMs -> environment.scheduleEvent(
                        delayMs, () -> injectFault(environment.drawElement(faults), drawHost(), drawDurationMs())));
        random.longs(4, 0, endMs)
                .forEach(delayMs -> environment.scheduleEvent(
                        delayMs,
                        () -> environment.drawElement(cluster.getCoordinators()).saveSnapshot()));
        random.longs(random.nextInt(6), 0, endMs)
                .forEach(delayMs -> environment.scheduleEvent(delayMs, () -> setBreakpoint(endMs)));
        if (!cluster.remotes.isEmpty()) {
            cluster.remotes.values().forEach(remote -> remote.scheduleFaults(endMs));
            cluster.pushListener = () -> interruptLanding(endMs);
        }
    }

    /** May depose the leader while its push is in flight. */
    private void interruptLanding(long endMs) {
        if (environment.getNowMs() < endMs && environment.drawBoolean(0.2)) {
            Fault fault = environment.drawElement(List.of(Fault.KILL, Fault.PAUSE, Fault.PARTITION, Fault.ELECTION));
            injectFault(fault, cluster.getLeader(), environment.drawDurationMs(50, 20_000));
        }
    }

    /** Injects {@code fault} on {@code host}, or on a random host if the fault needs another role. */
    void injectFault(Fault fault, Host host, long durationMs) {
        environment.recordTrace(fault + " for " + durationMs + " ms, preferably on " + host.getProcess().hostName);
        coverage.add(fault);
        Observations observed = cluster.monitor.observed;
        observed.faultsEndAtMs = Math.max(observed.faultsEndAtMs, environment.getNowMs() + durationMs);
        List<CoordinatorHost> coordinators = cluster.getCoordinators();
        CoordinatorHost coordinator =
                host instanceof CoordinatorHost chosen ? chosen : environment.drawElement(coordinators);
        WorkerHost worker = host instanceof WorkerHost chosen ? chosen : environment.drawElement(cluster.workers);
        switch (fault) {
            case KILL -> killHost(host, durationMs);
            case PAUSE -> host.getProcess().pause(durationMs);
            case PAUSE_THEN_PARTITION -> {
                // The worker resumes with old messages in its buffer, and gets no newer ones.
                long pauseMs = durationMs / 5;
                worker.getProcess().pause(pauseMs);
                environment.scheduleEvent(pauseMs, () -> injectFault(Fault.PARTITION, worker, durationMs - pauseMs));
            }
            case PARTITION -> {
                Set<Host> side = drawSide(host);
                blockLinks(durationMs, (source, destination) -> side.contains(source) != side.contains(destination));
            }
            case ONE_WAY_PARTITION -> {
                Set<Host> side = drawSide(host);
                boolean outbound = environment.drawBoolean(0.5);
                blockLinks(
                        durationMs,
                        (source, destination) ->
                                side.contains(source) == outbound && side.contains(destination) != outbound);
            }
            case PARTIAL_PARTITION ->
                blockLinks(
                        durationMs,
                        (source, destination) -> !source.equals(destination) && environment.drawBoolean(0.3));
            case UNRELIABLE_NETWORK -> {
                cluster.network.conditions = new Network.Conditions(
                        environment.random.nextDouble(0.4), environment.random.nextDouble(0.4), drawDurationMs());
                environment.scheduleEvent(durationMs, () -> cluster.network.conditions = Network.Conditions.HEALTHY);
            }
            case ELECTION -> cluster.consensus.electLeader();
            case QUORUM_LOSS ->
                coordinators.stream().skip(coordinators.size() / 2).forEach(each -> killHost(each, durationMs));
            case COORDINATOR_POWER_LOSS ->
                coordinators.forEach(each -> killHost(each, environment.random.nextLong(durationMs)));
            case TOTAL_POWER_LOSS -> {
                cluster.getHosts().forEach(each -> killHost(each, environment.random.nextLong(durationMs)));
                // A worker ignores the session that it stored before a reboot.
                cluster.workers.forEach(WorkerHost::eraseDisk);
            }
            case EMPTY_DISK, OLD_DISK -> {
                killHost(coordinator, durationMs);
                coordinator.rollBackDisk(fault == Fault.EMPTY_DISK ? 0 : 0.7);
            }
            case SLOW_DISK -> coordinator.log.stallApply(durationMs);
            case WORKER_EMPTY_DISK -> {
                killHost(worker, durationMs);
                worker.eraseDisk();
            }
            case WORKER_SHUTDOWN -> {
                worker.requestShutdown();
                environment.scheduleEvent(durationMs, () -> killHost(worker, 0));
            }
            case CLOCK_JUMP ->
                coordinators.stream()
                        .limit(coordinators.size() / 2)
                        .forEach(each -> each.wallClockErrorMs =
                                environment.random.nextLong(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS));
        }
    }

    void blockLinks(long durationMs, BiPredicate<Host, Host> isBlocked) {
        for (Host source : cluster.getHosts()) {
            for (Host destination : cluster.getHosts()) {
                if (isBlocked.test(source, destination)) {
                    Network.Link link =
                            new Network.Link(source.getProcess().hostName, destination.getProcess().hostName);
                    cluster.network.blockedLinks.add(link);
                    environment.scheduleEvent(durationMs, () -> cluster.network.blockedLinks.remove(link));
                }
            }
        }
    }

    private void setBreakpoint(long endMs) {
        DispatchStep step = environment.drawElement(List.of(DispatchStep.values()));
        environment.setBreakpoint(step, () -> {
            if (environment.getNowMs() < endMs) {
                coverage.add(step);
                environment.recordTrace("reached " + step);
                Fault fault = environment.drawElement(List.of(Fault.KILL, Fault.KILL, Fault.PAUSE, Fault.PARTITION));
                injectFault(fault, environment.drawBoolean(0.7) ? cluster.getLeader() : drawHost(), drawDurationMs());
            }
        });
    }

    private void killHost(Host host, long durationMs) {
        if (!host.getProcess().isKilled()) {
            environment.recordTrace("killed " + host.getProcess().hostName + " for " + durationMs + " ms");
            host.getProcess().kill();
            environment.scheduleEvent(durationMs, host::startProcess);
        }
    }

    private Set<Host> drawSide(Host member) {
        double probability = environment.random.nextDouble(0.5);
        return cluster.getHosts().stream()
                .filter(host -> host.equals(member) || environment.drawBoolean(probability))
                .collect(Collectors.toSet());
    }

    private Host drawHost() {
        return environment.drawBoolean(0.3) ? cluster.getLeader() : environment.drawElement(cluster.getHosts());
    }

    private long drawDurationMs() {
        return environment.drawDurationMs(environment.drawBoolean(0.25) ? 30_000 : 50, MAX_DURATION_MS);
    }
}
