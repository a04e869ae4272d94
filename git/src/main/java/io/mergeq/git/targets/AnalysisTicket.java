package io.mergeq.git.targets;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One analysis across its attempts. It has a position among those that wait for a target command, and keeps the graphs that it has
 * received, so that its owner needs no thread between the attempts. Thread-safe.
 */
public final class AnalysisTicket {
    private static final AtomicLong NEXT_SEQUENCE = new AtomicLong();

    private final long sequence = NEXT_SEQUENCE.getAndIncrement();
    private final Map<String, CompletableFuture<CommandGraph>> graphsByCommit = new ConcurrentHashMap<>();
    private volatile AnalysisPriority priority;
    private volatile boolean isCancelled;
    private volatile CompletableFuture<?> awaitedRun = CompletableFuture.completedFuture(null);
    private volatile Runnable priorityListener = () -> {};

    public AnalysisTicket(AnalysisPriority priority) {
        this.priority = priority;
    }

    public void setPriority(AnalysisPriority newPriority) {
        if (priority != newPriority) {
            priority = newPriority;
            priorityListener.run();
        }
    }

    /** Gives up the position. A run that has started continues. */
    public void cancel() {
        isCancelled = true;
        priorityListener.run();
    }

    /** Returns a future that completes normally once another attempt can make progress. */
    public CompletableFuture<Void> getReadiness() {
        return awaitedRun.handle((result, error) -> null);
    }

    /** Records that the latest attempt needs {@code run}. {@code listener} is called after a change of the priority, or a cancellation. */
    public void setAwaitedRun(CompletableFuture<?> run, Runnable listener) {
        awaitedRun = run;
        priorityListener = listener;
    }

    public AnalysisPriority getPriority() {
        return priority;
    }

    public boolean isCancelled() {
        return isCancelled;
    }

    long getSequence() {
        return sequence;
    }

    Map<String, CompletableFuture<CommandGraph>> getGraphsByCommit() {
        return graphsByCommit;
    }
}
