package io.mergeq.coordinator.http;

import io.mergeq.api.UserDetail;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.RecentOutcomes;
import io.mergeq.coordinator.reporting.StatisticsReporter;
import io.mergeq.core.ChangeId;
import java.time.Clock;
import java.time.Duration;

/** Serves the reports that are derived from the queue and its recent history. */
final class ReportRoutes {
    private final VerdictWatcher watcher;
    private final ChangeRoutes changes;
    private final ChangeExplainer explainer;
    private final StatisticsReporter statistics;
    private final ChangeSearchRoutes search;

    ReportRoutes(QueueService service, VerdictWatcher watcher, ChangeRoutes changes, Clock clock) {
        this.watcher = watcher;
        this.changes = changes;
        RecentOutcomes outcomes = new RecentOutcomes(service::getHistory);
        explainer = new ChangeExplainer(service, outcomes, changes::readChange, clock);
        statistics = new StatisticsReporter(service, outcomes, clock);
        search = new ChangeSearchRoutes(service, outcomes, clock);
    }

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/changes/{id}/explanation", this::explainChange);
        router.addGet("/v1/statistics", call -> statistics.getStatistics());
        router.addGet("/v1/user", call -> new UserDetail(call.getUserName(), call.isAdministrator()));
        search.registerRoutes(router);
    }

    private Object explainChange(ApiCall call) {
        call.checkParameters("wait_ms");
        ChangeId id = call.getChangeId();
        Duration wait = call.getWait();
        return wait.isZero() || changes.readChange(id).state().isFinal()
                ? explainer.explainChange(id)
                : new LongPoll(() -> watcher.awaitVerdict(id, wait), () -> explainer.explainChange(id));
    }
}
