package io.mergeq.coordinator.whatif;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.WhatIfReport;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.whatif.HistoryReplay;
import io.mergeq.simulator.whatif.RecordedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replay in the background, with its latest report. It is thread-safe. */
final class ReplayJob implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplayJob.class);

    private final Thread thread;
    private volatile WhatIfReport report = WhatIfReport.STARTED;
    private @Nullable ReplayProcess process;
    private boolean isClosed;

    private ReplayJob(QueueService service, CoordinatorConfig config, WhatIfRequest request) {
        thread = new Thread(() -> report = runReplay(service, config, request), "what-if");
        thread.setDaemon(true);
    }

    static ReplayJob startJob(QueueService service, CoordinatorConfig config, WhatIfRequest request) {
        ReplayJob job = new ReplayJob(service, config, request);
        job.thread.start();
        return job;
    }

    WhatIfReport getReport() {
        return report;
    }

    /** Ends the process, and waits until the thread no longer reads the history. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            if (process != null) {
                process.close();
            }
        }
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(10));
    }

    private WhatIfReport runReplay(QueueService service, CoordinatorConfig config, WhatIfRequest request) {
        try {
            HistorySlice slice = new HistorySlice(service, request.range());
            RecordedCluster cluster = slice.readCluster(
                    config.policy().flatMap(Policy::findByName).orElse(Policy.DEFAULT), config.budget());
            try (ReplayProcess replay = startProcess(request)) {
                return replay.runReplay(cluster, slice, progress -> report = progress);
            }
        } catch (HistoryReplay.RefusalException e) {
            return WhatIfReport.createRefusal(String.valueOf(e.getMessage()));
        } catch (InterruptedException | CancellationException e) {
            return WhatIfReport.createRefusal("the replay was stopped");
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("The replay of the history failed", e);
            return WhatIfReport.createRefusal("the replay failed: " + e.getMessage());
        }
    }

    private synchronized ReplayProcess startProcess(WhatIfRequest request) throws IOException {
        if (isClosed) {
            throw new CancellationException();
        }
        process = new ReplayProcess(request.budgets());
        return process;
    }
}
