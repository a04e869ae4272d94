package io.mergeq.coordinator.http;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.RecentOutcomes;
import io.mergeq.core.ChangeId;
import java.time.Clock;
import java.time.Duration;

/** Serves the reports that are derived from the queue and its recent history. */
final class ReportRoutes {
    private final VerdictWatcher watcher;
    private final ChangeRoutes changes;
    private final ChangeExplainer explainer;

    ReportRoutes(QueueService service, VerdictWatcher watcher, ChangeRoutes changes, Clock clock) {
        this.watcher = watcher;
        this.changes = changes;
        RecentOutcomes outcomes = new RecentOutcomes(service::getHistory);
        explainer = new ChangeExplainer(service, outcomes, changes::readChange, clock);
    }

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/changes/{id}/explanation", this::explainChange);
    }

    private Object explainChange(ApiCall call) {
        call.checkParameterNames("wait_ms");
        ChangeId id = call.getChangeId();
        Duration wait = call.getWait();
        return wait.isZero() || changes.readChange(id).state().isFinal()
                ? explainer.explainChange(id)
                : new LongPoll(() -> watcher.awaitVerdict(id, wait), () -> explainer.explainChange(id));
    }
}
