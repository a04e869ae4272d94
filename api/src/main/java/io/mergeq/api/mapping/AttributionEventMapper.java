package io.mergeq.api.mapping;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.AttributionEventVisitor;
import io.mergeq.core.model.BuildId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of {@link LogEventMapper} for the events about the cause of failed builds. */
final class AttributionEventMapper implements AttributionEventVisitor {
    private @Nullable LogEvent result;

    private AttributionEventMapper() {}

    static LogEvent mapEvent(AttributionEvent event) {
        AttributionEventMapper mapper = new AttributionEventMapper();
        event.accept(mapper);
        return Objects.requireNonNull(mapper.result);
    }

    @Override
    public void visit(AttributionEvent.PassesRequired event) {
        result = new LogEvent.PassesRequired(event.change().value(), event.passCount());
    }

    @Override
    public void visit(AttributionEvent.FailureDeferred event) {
        result = new LogEvent.FailureDeferred(event.change().value());
    }

    @Override
    public void visit(AttributionEvent.FailureConfirmed event) {
        result = new LogEvent.FailureConfirmed(
                event.change().value(),
                formatIds(event.builds()),
                formatIds(event.checks()),
                event.matchingOnly() ? true : null);
    }

    @Override
    public void visit(AttributionEvent.FailuresDiscarded event) {
        result = new LogEvent.FailuresDiscarded(event.change().value(), formatIds(event.builds()));
    }

    @Override
    public void visit(AttributionEvent.WorkerQuarantined event) {
        result =
                new LogEvent.WorkerQuarantined(event.workerName(), event.build().toString());
    }

    @Override
    public void visit(AttributionEvent.WorkerReinstated event) {
        result = new LogEvent.WorkerReinstated(event.workerName());
    }

    @Override
    public void visit(AttributionEvent.OutageBegan event) {
        result = new LogEvent.OutageBegan(event.build().toString());
    }

    @Override
    public void visit(AttributionEvent.OutageEnded event) {
        result = new LogEvent.OutageEnded();
    }

    private static List<String> formatIds(List<BuildId> builds) {
        return builds.stream().map(BuildId::toString).toList();
    }
}
