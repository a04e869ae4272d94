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
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Overlaps independent requests, because Gitea has no request that reads several objects. */
final class ConcurrentReads {
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-gitea-%d")
            .setDaemon(true)
            .build());

    private ConcurrentReads() {}

    /** Calls {@code read} for each of {@code keys} on up to {@code threadCount} threads. The first failure ends all calls. */
    static <K> void readAll(List<K> keys, int threadCount, Consumer<K> read) {
        Queue<K> remaining = new ConcurrentLinkedQueue<>(keys);
        Supplier<Boolean> loop = () -> {
            try {
                for (K key = remaining.poll(); key != null; key = remaining.poll()) {
                    read.accept(key);
                }
                return true;
            } finally {
                remaining.clear();
            }
        };
        Stream.generate(() -> startRead(loop))
                .limit(Math.min(threadCount, keys.size()))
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
