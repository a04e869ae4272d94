package io.mergeq.protocol.storage;

import io.mergeq.core.AttributionEvent;
import io.mergeq.core.AttributionEventVisitor;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;

/** Converts attribution events to and from Protobuf messages. */
final class AttributionEventCodec implements AttributionEventVisitor {
    private final AttributionProto.AttributionEvent.Builder message = AttributionProto.AttributionEvent.newBuilder();

    private AttributionEventCodec() {}

    static AttributionProto.AttributionEvent encodeEvent(AttributionEvent event) {
        AttributionEventCodec codec = new AttributionEventCodec();
        event.accept(codec);
        return codec.message.build();
    }

    static AttributionEvent decodeEvent(AttributionProto.AttributionEvent message) {
        var required = message.getPassesRequired();
        var discarded = message.getFailuresDiscarded();
        var quarantined = message.getWorkerQuarantined();
        return switch (message.getTypeCase()) {
            case PASSES_REQUIRED ->
                new AttributionEvent.PassesRequired(new ChangeId(required.getChange()), required.getPassCount());
            case FAILURE_DEFERRED -> new AttributionEvent.FailureDeferred(new ChangeId(message.getFailureDeferred()));
            case FAILURES_DISCARDED ->
                new AttributionEvent.FailuresDiscarded(
                        new ChangeId(discarded.getChange()),
                        discarded.getBuildIdsList().stream().map(BuildId::new).toList());
            case WORKER_QUARANTINED ->
                new AttributionEvent.WorkerQuarantined(
                        quarantined.getWorkerName(), new BuildId(quarantined.getBuildId()));
            case WORKER_REINSTATED -> new AttributionEvent.WorkerReinstated(message.getWorkerReinstated());
            case OUTAGE_BEGAN -> new AttributionEvent.OutageBegan(new BuildId(message.getOutageBegan()));
            case OUTAGE_ENDED -> new AttributionEvent.OutageEnded();
            case TYPE_NOT_SET ->
                throw new StoredFormatException("attribution event has a type that this release does not support");
        };
    }

    @Override
    public void visit(AttributionEvent.PassesRequired event) {
        message.getPassesRequiredBuilder().setChange(event.change().value()).setPassCount(event.passCount());
    }

    @Override
    public void visit(AttributionEvent.FailureDeferred event) {
        message.setFailureDeferred(event.change().value());
    }

    @Override
    public void visit(AttributionEvent.FailuresDiscarded event) {
        message.getFailuresDiscardedBuilder()
                .setChange(event.change().value())
                .addAllBuildIds(event.builds().stream().map(BuildId::value).toList());
    }

    @Override
    public void visit(AttributionEvent.WorkerQuarantined event) {
        message.getWorkerQuarantinedBuilder()
                .setWorkerName(event.workerName())
                .setBuildId(event.build().value());
    }

    @Override
    public void visit(AttributionEvent.WorkerReinstated event) {
        message.setWorkerReinstated(event.workerName());
    }

    @Override
    public void visit(AttributionEvent.OutageBegan event) {
        message.setOutageBegan(event.build().value());
    }

    @Override
    public void visit(AttributionEvent.OutageEnded event) {
        message.setOutageEnded(AttributionProto.AttributionEvent.OutageEnded.getDefaultInstance());
    }
}
