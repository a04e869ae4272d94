package io.mergeq.git.targets;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts the target commands of all queues of one coordinator, within one bound on processes and one on their memory. An urgent run, or
 * one of a lander, goes first and may take a reserved slot beyond both bounds. The other slots are shared equally among the repositories
 * that want them. Thread-safe.
 */
public final class CommandScheduler {
    private static final Executor THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-targets-%d")
            .setDaemon(true)
            .build());

    private final int slotCount;
    private final long memoryBytes;
    private final List<CommandRun> waitingRuns = new ArrayList<>();
    private final Map<CommandRun, Long> memoryBytesByRun = new HashMap<>();
    private final Multiset<String> runningRepositories = HashMultiset.create();
    private final Multiset<TargetCommand> runningCommands = HashMultiset.create();
    private final Map<String, Long> startIndexesByRepository = new HashMap<>();
    private final Multiset<String> busyPeers = HashMultiset.create();
    private @Nullable CommandRun reservedRun;
    private long startCount;

    private record Candidate(CommandRun run, CommandRun.Rank rank) {
        String getRepository() {
            return run.getCommand().getRepository();
        }
    }

    /** The numbers of runs now, and of those that were ever started here or on another coordinator. */
    public record Load(int slotCount, int waitingCount, int localCount, int remoteCount, long startCount) {}

    public CommandScheduler(int slotCount, long memoryBytes) {
        this.slotCount = slotCount;
        this.memoryBytes = memoryBytes;
    }

    /** Uses three quarters of this process's cores, and half of the memory that its heap leaves. Both respect a container's limits. */
    public static CommandScheduler createForMachine() {
        Runtime runtime = Runtime.getRuntime();
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new CommandScheduler(
                Math.max(1, runtime.availableProcessors() * 3 / 4), (totalBytes - runtime.maxMemory()) / 2);
    }

    public synchronized Load getLoad() {
        return new Load(slotCount, waitingRuns.size(), runningRepositories.size(), busyPeers.size(), startCount);
    }

    /** Returns how many further runs could start now, if each needs as much memory as the largest that is running. */
    public synchronized int countFreeSlots() {
        long runBytes = memoryBytesByRun.values().stream().reduce(1L, Math::max);
        long freeCount = Math.min(slotCount - memoryBytesByRun.size(), (memoryBytes - sumMemoryBytes()) / runBytes);
        return (int) Math.max(0, freeCount - waitingRuns.size());
    }

    /** Returns whether {@link #offloadRuns} could pass a run to the coordinator {@code peerId}. */
    public synchronized boolean hasRunsForPeer(String peerId) {
        return findNextRun((run, rank) -> isOffloadable(run, rank, peerId)).isPresent();
    }

    /** Passes waiting runs to {@code peer} until it has {@code maxRunCount} of this coordinator's. One that fails there waits again. */
    public synchronized void offloadRuns(CommandPeer peer, int maxRunCount) {
        while (busyPeers.count(peer.getId()) < maxRunCount) {
            CommandRun run = findNextRun((other, rank) -> isOffloadable(other, rank, peer.getId()))
                    .map(this::takeRun)
                    .orElse(null);
            if (run == null) {
                return;
            }
            busyPeers.add(peer.getId());
            THREADS.execute(() -> {
                try {
                    run.runOnPeer(peer);
                } finally {
                    finishRemoteRun(run, peer);
                }
            });
        }
    }

    /** Returns the number of runs that {@code peerId} has from this coordinator. */
    public synchronized int countPeerRuns(String peerId) {
        return busyPeers.count(peerId);
    }

    synchronized void addRun(CommandRun run) {
        waitingRuns.add(run);
        startRuns();
    }

    /** Starts what can start, and drops the runs that nothing needs. It must follow each change of a rank. */
    synchronized void startRuns() {
        for (CommandRun run : List.copyOf(waitingRuns)) {
            if (run.findRank().isEmpty()) {
                waitingRuns.remove(run);
                THREADS.execute(run::cancelRun);
            }
        }
        for (Optional<Candidate> next = findNextRun((run, rank) -> mayStart(run));
                next.isPresent() && tryReserveSlot(next.get());
                next = findNextRun((run, rank) -> mayStart(run))) {
            CommandRun run = takeRun(next.get());
            runningRepositories.add(run.getCommand().getRepository());
            runningCommands.add(run.getCommand());
            run.recordStart();
            THREADS.execute(() -> {
                try {
                    run.runLocally();
                } finally {
                    finishLocalRun(run);
                }
            });
        }
    }

    private boolean mayStart(CommandRun run) {
        return run.getCommand().allowsConcurrency() || !runningCommands.contains(run.getCommand());
    }

    /** One run may always start, however much memory it needs. */
    private boolean tryReserveSlot(Candidate candidate) {
        long runBytes = candidate.run().getCommand().estimateMemoryBytes();
        if (memoryBytesByRun.isEmpty()
                || (memoryBytesByRun.size() < slotCount && sumMemoryBytes() + runBytes <= memoryBytes)) {
            memoryBytesByRun.put(candidate.run(), runBytes);
            return true;
        }
        if (reservedRun == null && candidate.rank().priority().isExpedited()) {
            reservedRun = candidate.run();
            return true;
        }
        return false;
    }

    private long sumMemoryBytes() {
        return memoryBytesByRun.values().stream().mapToLong(Long::longValue).sum();
    }

    private Optional<Candidate> findNextRun(BiPredicate<CommandRun, CommandRun.Rank> filter) {
        Comparator<Candidate> order = Comparator.<Candidate, AnalysisPriority>comparing(
                        candidate -> candidate.rank().priority().isExpedited()
                                ? candidate.rank().priority()
                                : AnalysisPriority.NORMAL)
                .thenComparingInt(candidate -> runningRepositories.count(candidate.getRepository()))
                .thenComparingLong(candidate -> startIndexesByRepository.getOrDefault(candidate.getRepository(), -1L))
                .thenComparing(candidate -> candidate.rank().priority())
                .thenComparingLong(candidate -> candidate.rank().sequence());
        return waitingRuns.stream()
                .flatMap(run -> run.findRank().map(rank -> new Candidate(run, rank)).stream())
                .filter(candidate -> filter.test(candidate.run(), candidate.rank()))
                .min(order);
    }

    private CommandRun takeRun(Candidate candidate) {
        waitingRuns.remove(candidate.run());
        startIndexesByRepository.put(candidate.getRepository(), startCount++);
        return candidate.run();
    }

    /** An expedited run never depends on another machine. */
    private static boolean isOffloadable(CommandRun run, CommandRun.Rank rank, String peerId) {
        return !rank.priority().isExpedited() && run.mayRunOnPeer(peerId);
    }

    private synchronized void finishLocalRun(CommandRun run) {
        if (memoryBytesByRun.remove(run) == null) {
            reservedRun = null;
        }
        runningCommands.remove(run.getCommand());
        runningRepositories.remove(run.getCommand().getRepository());
        startRuns();
    }

    private synchronized void finishRemoteRun(CommandRun run, CommandPeer peer) {
        busyPeers.remove(peer.getId());
        if (!run.getOutput().isDone()) {
            addRun(run);
        }
    }
}
