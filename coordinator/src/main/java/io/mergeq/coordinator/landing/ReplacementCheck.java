package io.mergeq.coordinator.landing;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.git.GitException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops all queues of a coordinator while the fence of any shows that a restore or a recovery has replaced the cluster. The successor may
 * not know every queue, but it always takes the default queue's fence, so the others read that before each push. Thread-safe.
 */
public final class ReplacementCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplacementCheck.class);
    /** A remote that does not answer must not stop the queues of other repositories. This counts from the start of a read. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private record Read(long deadlineNs, CountDownLatch completion) {}

    private final Executor executor;
    private final Supplier<Optional<String>> lossFinder;
    private final Map<FenceGuard, Read> runningReads = new ConcurrentHashMap<>();
    /** The guards whose latest read has shown a later epoch. */
    private final Set<FenceGuard> replacedGuards = ConcurrentHashMap.newKeySet();

    private volatile @Nullable FenceGuard defaultGuard;

    public ReplacementCheck(Executor executor) {
        this(executor, Optional::empty);
    }

    /** {@code lossFinder} returns the cause and the remedy if a worker has shown that the cluster has lost entries, which stops all queues too. */
    public ReplacementCheck(Executor executor, Supplier<Optional<String>> lossFinder) {
        this.lossFinder = lossFinder;
        this.executor = executor;
    }

    public void setDefaultGuard(FenceGuard guard) {
        defaultGuard = guard;
    }

    /** Follows the end of the services of the queue of {@code guard}. */
    public void removeGuard(FenceGuard guard) {
        replacedGuards.remove(guard);
    }

    void recordFence(FenceGuard guard, boolean isReplaced) {
        if (isReplaced) {
            replacedGuards.add(guard);
        } else {
            replacedGuards.remove(guard);
        }
    }

    /** Returns the cause and the remedy if another fence than that of {@code caller} shows a later epoch. It reads those that did again. */
    Optional<String> findReplacement(FenceGuard caller, boolean readsDefaultFence) {
        Set<FenceGuard> guards = new HashSet<>(replacedGuards);
        Optional.ofNullable(defaultGuard).filter(guard -> readsDefaultFence).ifPresent(guards::add);
        guards.remove(caller);
        List<Read> reads = new ArrayList<>();
        guards.forEach(guard -> reads.add(startRead(guard)));
        for (Read read : reads) {
            boolean unused = Uninterruptibles.awaitUninterruptibly(
                    read.completion(), Duration.ofNanos(read.deadlineNs() - System.nanoTime()));
        }
        return guards.stream()
                .filter(replacedGuards::contains)
                .map(FenceGuard::describeReplacement)
                .sorted()
                .findFirst()
                .or(lossFinder);
    }

    private Read startRead(FenceGuard guard) {
        Read read = new Read(System.nanoTime() + READ_TIMEOUT.toNanos(), new CountDownLatch(1));
        Read running = runningReads.putIfAbsent(guard, read);
        if (running != null) {
            return running;
        }
        executor.execute(() -> {
            try {
                guard.classifyFence(guard.readFence());
            } catch (GitException | RuntimeException e) {
                LOGGER.debug("Cannot read {}", guard.getFenceRef(), e);
            } finally {
                runningReads.remove(guard);
                read.completion().countDown();
            }
        });
        return read;
    }
}
