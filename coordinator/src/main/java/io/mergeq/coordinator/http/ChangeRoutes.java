package io.mergeq.coordinator.http;

import io.mergeq.api.ChangeDetail;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.core.Command;
import io.mergeq.core.queue.ChangeId;
import java.time.Duration;

/** Reads, explains and cancels one change. */
record ChangeRoutes(QueueService service, VerdictWatcher watcher, ChangeReader reader, ChangeExplainer explainer) {
    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/changes/{id}", this::getChange);
        router.addGet("/v1/changes/{id}/explanation", this::explainChange);
        router.addPost("/v1/changes/{id}/cancel", this::cancelChange);
    }

    private Object getChange(ApiCall call) {
        call.checkParameters("wait_ms");
        ChangeId id = call.getChangeId();
        Duration wait = call.getWait();
        ChangeDetail change = reader.readChange(id);
        return change.state().isFinal() || wait.isZero()
                ? change
                : new LongPoll(() -> watcher.awaitVerdict(id, wait), () -> reader.readChange(id));
    }

    private Object explainChange(ApiCall call) {
        call.checkParameters("wait_ms");
        ChangeId id = call.getChangeId();
        Duration wait = call.getWait();
        return wait.isZero() || reader.readChange(id).state().isFinal()
                ? explainer.explainChange(id)
                : new LongPoll(() -> watcher.awaitVerdict(id, wait), () -> explainer.explainChange(id));
    }

    private ChangeDetail cancelChange(ApiCall call) {
        ChangeId id = call.getChangeId();
        Commands.commitCommand(service, new Command.CancelChange(id, call.getUserName(), call.isAdministrator()));
        return reader.readChange(id);
    }
}
