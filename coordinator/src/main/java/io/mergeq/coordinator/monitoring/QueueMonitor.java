package io.mergeq.coordinator.monitoring;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ClusterStatus;
import io.mergeq.api.HealthProblem;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates the metrics and the operator's log once a second, on its own thread. A scrape needs no credentials, so it
 * reads only the latest values and never reaches the state thread.
 */
public final class QueueMonitor implements AutoCloseable {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final Logger LOG = LoggerFactory.getLogger(QueueMonitor.class);
    private static final long INTERVAL_MS = 1_000;
    private static final int PAGE_SIZE = 1_000;

    /** Loading a snapshot adds millions of events at once. Only this many of the latest are read. */
    private static final int MAX_BACKLOG = 50_000;

    /** The events from before this process started that are searched for lost workers. */
    private static final int EARLIER_EVENT_COUNT = 10_000;

    private final QueueService service;
    private final LostWorkers lostWorkers;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final EventMetrics eventMetrics = new EventMetrics(registry);
    private final StateMetrics stateMetrics;
    private final ClusterMetrics clusterMetrics;
    private final Thread thread = new Thread(this::monitorQueue, "queue-monitor");
    private long cursor;
    private long readySequence;

    private QueueMonitor(QueueService service, ClusterHealth health, Clock clock) {
        this.service = service;
        this.lostWorkers = new LostWorkers(clock);
        this.stateMetrics = new StateMetrics(registry, service, clock);
        this.clusterMetrics = new ClusterMetrics(registry, service, health, clock);
        for (HealthProblem.Kind kind : HealthProblem.Kind.values()) {
            Gauge.builder("mergeq.problem", () -> health.findProblem(kind).isPresent() ? 1 : 0)
                    .description("1 while 'mergeq status' shows the problem")
                    .tag("kind", ApiJson.formatEnum(kind))
                    .register(registry);
        }
        service.registerMeters(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
    }

    public static QueueMonitor start(QueueService service, ClusterHealth health, Clock clock) {
        QueueMonitor monitor = new QueueMonitor(service, health, clock);
        monitor.thread.setDaemon(true);
        monitor.thread.start();
        return monitor;
    }

    public void addMetrics(MeterBinder metrics) {
        metrics.bindTo(registry);
    }

    /** Returns the metrics in the Prometheus text format. */
    public String formatMetrics() {
        return registry.scrape();
    }

    /** Returns the workers whose latest closed session expired within the last day. */
    public List<ClusterStatus.LostWorker> listLostWorkers() {
        return lostWorkers.listWorkers();
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        registry.close();
    }

    private void monitorQueue() {
        try {
            readySequence = service.awaitReadySequence().get();
            cursor = Math.max(0, readySequence - EARLIER_EVENT_COUNT);
            while (true) {
                try {
                    readNewEvents();
                    stateMetrics.sampleQueue();
                    clusterMetrics.sampleQueues();
                } catch (ExecutionException e) {
                    LOG.debug("Cannot sample the queue; its metrics keep their values", e);
                } catch (CursorExpiredException | RuntimeException e) {
                    LOG.warn("Cannot read the events after {}; retrying in {} ms", cursor, INTERVAL_MS, e);
                }
                Thread.sleep(INTERVAL_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException e) {
            throw new IllegalStateException("awaitReadySequence failed", e);
        }
    }

    private void readNewEvents() throws CursorExpiredException {
        long lastSequence = service.getHistory().getLastEventSequence();
        cursor = Math.max(cursor, lastSequence - MAX_BACKLOG);
        while (cursor < lastSequence) {
            for (LoggedEvent logged : service.getHistory().readEvents(cursor, PAGE_SIZE)) {
                cursor++;
                lostWorkers.recordEvent(logged);
                if (cursor > readySequence) {
                    eventMetrics.recordEvent(logged);
                    EventLogger.logEvent(logged, service.getHistory());
                }
            }
        }
    }
}
