package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Sets;
import io.mergeq.replication.Remotes;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes {@link Remotes} in the background, for as long as somebody asks for the results. Thread-safe. */
final class RemoteProber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteProber.class);
    private static final int THREAD_COUNT = 16;
    private static final int INTERVALS_PER_TIMEOUT = 2;

    /** A result is replaced within this many intervals, unless nobody has asked for it. */
    static final int MAX_RESULT_AGE_INTERVALS = INTERVALS_PER_TIMEOUT + 1;

    private record Result(boolean isReached, long timeMs) {}

    private final long intervalMs;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(THREAD_COUNT, new NamedThreadFactory("raft-remote-probe-", true));
    private final Map<String, Future<?>> probes = new HashMap<>();
    private final Map<String, Long> startTimesMs = new HashMap<>();
    private final Map<String, Result> results = new HashMap<>();
    private volatile Remotes remotes = Remotes.NONE;

    RemoteProber(Duration interval) {
        this.intervalMs = interval.toMillis();
    }

    Remotes getRemotes() {
        return remotes;
    }

    void setRemotes(Remotes newRemotes) {
        remotes = newRemotes;
    }

    /** Returns whether each of {@code ids} is reached, omitting those without a recent result, and starts the probes that are due. */
    synchronized Map<String, Boolean> readResults(Collection<String> ids) {
        long nowMs = Utils.monotonicMs();
        Map<String, Boolean> isReachedById = new HashMap<>();
        for (String id : ids.isEmpty() ? Set.<String>of() : Sets.intersection(Set.copyOf(ids), remotes.listIds())) {
            Long startTimeMs = startTimesMs.get(id);
            Future<?> probe = probes.get(id);
            if (probe != null && startTimeMs != null && nowMs - startTimeMs >= INTERVALS_PER_TIMEOUT * intervalMs) {
                probe.cancel(true);
            }
            Result result = results.get(id);
            long ageMs = result == null ? Long.MAX_VALUE : nowMs - result.timeMs;
            if (probe == null && ageMs > MAX_RESULT_AGE_INTERVALS * intervalMs) {
                results.remove(id);
            } else if (result != null) {
                isReachedById.put(id, result.isReached);
            }
            if (probe == null && ageMs >= intervalMs && !threads.isShutdown()) {
                probes.put(id, threads.submit(() -> runProbe(id)));
            }
        }
        return isReachedById;
    }

    @Override
    public synchronized void close() {
        threads.shutdownNow();
    }

    private void runProbe(String id) {
        synchronized (this) {
            startTimesMs.put(id, Utils.monotonicMs());
        }
        boolean isReached = false;
        try {
            isReached = remotes.probeRemote(id);
        } catch (RuntimeException e) {
            LOG.debug("The probe of the remote {} failed", id, e);
        }
        synchronized (this) {
            results.put(id, new Result(isReached, Utils.monotonicMs()));
            startTimesMs.remove(id);
            probes.remove(id);
        }
    }
}
