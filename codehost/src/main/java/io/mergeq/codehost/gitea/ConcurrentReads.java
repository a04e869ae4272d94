package io.mergeq.codehost.gitea;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.codehost.CodeHostException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Overlaps independent requests, because Gitea has no request that reads several objects. */
final class ConcurrentReads {
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-gitea-%d")
            .setDaemon(true)
            .build());

    private ConcurrentReads() {}

    /** Calls {@code read} for each of {@code numbers} on up to {@code threadCount} threads. The first failure ends all calls. */
    static void readAll(List<Long> numbers, int threadCount, LongConsumer read) {
        Queue<Long> remaining = new ConcurrentLinkedQueue<>(numbers);
        Supplier<Boolean> loop = () -> {
            try {
                for (Long number = remaining.poll(); number != null; number = remaining.poll()) {
                    read.accept(number);
                }
                return true;
            } finally {
                remaining.clear();
            }
        };
        Stream.generate(() -> startRead(loop))
                .limit(Math.min(threadCount, numbers.size()))
                .toList()
                .forEach(result -> {
                    Boolean unused = result.get();
                });
    }

    /** Starts {@code read} on another thread, and returns a supplier that waits for its result or throws its exception. */
    static <T> Supplier<T> startRead(Supplier<T> read) {
        Future<T> result = THREADS.submit(read::get);
        return () -> {
            try {
                return result.get();
            } catch (ExecutionException e) {
                Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
                throw new IllegalStateException(e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CodeHostException("a read from Gitea was interrupted");
            }
        };
    }
}
