package io.mergeq.coordinator.whatif;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.WhatIfReport;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one replay at a time. A client repeats its request until the report is final, so after a failover another coordinator just starts
 * again. A replay for which nobody asks any more is stopped. It is thread-safe.
 */
public final class WhatIfService implements AutoCloseable {
    /** After this time without a request for the running replay, another one may replace it. */
    static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(5);

    /** After this time it is stopped in any case. A hidden page sends no requests. */
    static final Duration ABANDONMENT_TIMEOUT = Duration.ofMinutes(10);

    private static final int MAX_CACHED_REPORT_COUNT = 32;

    private final QueueService service;
    private final CoordinatorConfig config;
    private final Ticker ticker;
    private final Cache<WhatIfRequest, WhatIfReport> finalReports;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "what-if-timer"));
    private @Nullable CurrentReplay current;

    private record CurrentReplay(WhatIfRequest request, ReplayJob job, Stopwatch idleTime) {}

    public WhatIfService(QueueService service, CoordinatorConfig config, Ticker ticker) {
        this.service = service;
        this.config = config;
        this.ticker = ticker;
        finalReports = CacheBuilder.newBuilder()
                .ticker(ticker)
                .maximumSize(MAX_CACHED_REPORT_COUNT)
                .expireAfterWrite(ABANDONMENT_TIMEOUT)
                .build();
        var unused = timer.scheduleWithFixedDelay(() -> retireReplay(ABANDONMENT_TIMEOUT), 1, 1, TimeUnit.MINUTES);
    }

    /** Returns the state of the replay of {@code request}, and starts it if necessary. Throws an {@link ApiException} while another one runs. */
    public synchronized WhatIfReport pollReplay(WhatIfRequest request) {
        if (current != null && current.request().equals(request)) {
            current.idleTime().reset().start();
        }
        retireReplay(REPLACEMENT_TIMEOUT);
        WhatIfReport finalReport = finalReports.getIfPresent(request);
        if (finalReport != null) {
            return finalReport;
        }
        if (current == null) {
            current = new CurrentReplay(
                    request, ReplayJob.startJob(service, config, request), Stopwatch.createStarted(ticker));
        } else if (!current.request().equals(request)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "another replay is running on this coordinator, and is at "
                            + current.job().getReport().progressPercent() + "%");
        }
        return current.job().getReport();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        retireReplay(Duration.ZERO);
    }

    /** Ends the current replay if it is final, or if its last request is at least {@code timeout} old. */
    private synchronized void retireReplay(Duration timeout) {
        if (current == null) {
            return;
        }
        WhatIfReport report = current.job().getReport();
        if (report.state() != WhatIfReport.State.RUNNING) {
            finalReports.put(current.request(), report);
        } else if (current.idleTime().elapsed().compareTo(timeout) < 0) {
            return;
        }
        current.job().close();
        current = null;
    }
}
