package io.mergeq.protocol.storage;

import io.mergeq.core.AttributionEvent;
import io.mergeq.core.MainlineEvent;
import io.mergeq.core.QueueEvent;
import io.mergeq.core.QueueEventVisitor;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Converts events to and from event log rows. The row of a resolved change holds only the change's id. */
public final class EventCodec {
    private EventCodec() {}

    /** An event and the time of its transition. */
    public record TimedEvent(long timeMs, QueueEvent event) {}

    public static byte[] encodeEvent(long timeMs, QueueEvent event) {
        var message = EventProto.QueueEvent.newBuilder().setTimeMs(timeMs);
        event.accept(new Encoder(message));
        return message.build().toByteArray();
    }

    /** Decodes a row. {@code outcomeLookup} supplies the outcome of a resolved change. */
    public static TimedEvent decodeEvent(byte[] bytes, Function<ChangeId, ChangeOutcome> outcomeLookup) {
        var message = Envelope.parseMessage(ByteBuffer.wrap(bytes), EventProto.QueueEvent.parser(), "event");
        QueueEvent event = switch (message.getTypeCase()) {
            case QUEUE_INITIALIZED ->
                new QueueEvent.QueueInitialized(message.getQueueInitialized().getBudget());
            case CHANGE_ACCEPTED -> {
                var accepted = message.getChangeAccepted();
                yield new QueueEvent.ChangeAccepted(
                        ChangeCodec.decodeSpec(accepted.getSpec()),
                        accepted.getSequence(),
                        accepted.hasSubmitter() ? accepted.getSubmitter() : null);
            }
            case CHANGE_RESOLVED ->
                new QueueEvent.ChangeResolved(outcomeLookup.apply(
                        new ChangeId(message.getChangeResolved().getChange())));
            case CHANGE_MOVED -> {
                var moved = message.getChangeMoved();
                yield new QueueEvent.ChangeMoved(
                        new ChangeId(moved.getChange()), moved.hasBefore() ? new ChangeId(moved.getBefore()) : null);
            }
            case BUILD_FUNDED ->
                new QueueEvent.BuildFunded(
                        BuildCodec.decodeSpec(message.getBuildFunded()), List.copyOf(message.getCheckTargetsList()));
            case BUILD_CANCEL_REQUESTED -> {
                var cancel = message.getBuildCancelRequested();
                yield new QueueEvent.BuildCancelRequested(
                        BuildCodec.decodeSpec(cancel.getSpec()),
                        EnumCodec.convertEnum(cancel.getReason(), CancelReason.class));
            }
            case BUILD_FINISHED -> {
                var finished = message.getBuildFinished();
                yield new QueueEvent.BuildFinished(
                        BuildCodec.decodeSpec(finished.getSpec()), BuildCodec.decodeReport(finished.getReport()));
            }
            case SESSION_OPENED -> new QueueEvent.SessionOpened(BuildCodec.decodeSession(message.getSessionOpened()));
            case SESSION_SUSPICION_CHANGED ->
                new QueueEvent.SessionSuspicionChanged(BuildCodec.decodeSession(message.getSessionSuspicionChanged()));
            case SESSION_CLOSED -> new QueueEvent.SessionClosed(BuildCodec.decodeSession(message.getSessionClosed()));
            case BUDGET_CHANGED -> {
                var budget = message.getBudgetChanged();
                yield new QueueEvent.BudgetChanged(budget.getBudget(), budget.getActor());
            }
            case LANDING_PAUSED -> {
                var paused = message.getLandingPaused();
                yield new QueueEvent.LandingPaused(paused.getReason(), paused.getActor(), paused.getAllowUrgent());
            }
            case LANDING_RESUMED ->
                new QueueEvent.LandingResumed(message.getLandingResumed().getActor());
            case WORKER_DRAIN_CHANGED -> {
                var drain = message.getWorkerDrainChanged();
                yield new QueueEvent.WorkerDrainChanged(drain.getWorkerName(), drain.getDrained(), drain.getActor());
            }
            case URGENCY_CHANGED -> {
                var urgency = message.getUrgencyChanged();
                yield new QueueEvent.UrgencyChanged(
                        new ChangeId(urgency.getChange()), urgency.getUrgent(), urgency.getActor());
            }
            case ATTRIBUTION -> AttributionEventCodec.decodeEvent(message.getAttribution());
            case MAINLINE -> MainlineEventCodec.decodeEvent(message.getMainline());
            case TYPE_NOT_SET -> throw new StoredFormatException("event has a type that this release does not support");
        };
        return new TimedEvent(message.getTimeMs(), event);
    }

    private record Encoder(EventProto.QueueEvent.Builder message) implements QueueEventVisitor {
        @Override
        public void visit(QueueEvent.QueueInitialized initialized) {
            message.getQueueInitializedBuilder().setBudget(initialized.budget());
        }

        @Override
        public void visit(QueueEvent.ChangeAccepted accepted) {
            message.getChangeAcceptedBuilder()
                    .setSpec(ChangeCodec.encodeSpec(accepted.spec()))
                    .setSequence(accepted.sequence());
            Optional.ofNullable(accepted.submitter()).ifPresent(message.getChangeAcceptedBuilder()::setSubmitter);
        }

        @Override
        public void visit(QueueEvent.ChangeResolved resolved) {
            message.getChangeResolvedBuilder()
                    .setChange(resolved.outcome().spec().id().value());
        }

        @Override
        public void visit(QueueEvent.ChangeMoved moved) {
            var builder =
                    message.getChangeMovedBuilder().setChange(moved.change().value());
            if (moved.before() != null) {
                builder.setBefore(moved.before().value());
            }
        }

        @Override
        public void visit(QueueEvent.BuildFunded funded) {
            message.setBuildFunded(BuildCodec.encodeSpec(funded.build())).addAllCheckTargets(funded.checkTargets());
        }

        @Override
        public void visit(QueueEvent.BuildCancelRequested cancel) {
            message.getBuildCancelRequestedBuilder()
                    .setSpec(BuildCodec.encodeSpec(cancel.build()))
                    .setReason(EnumCodec.convertEnum(cancel.reason(), TypesProto.CancelReason.class));
        }

        @Override
        public void visit(QueueEvent.BuildFinished finished) {
            message.getBuildFinishedBuilder()
                    .setSpec(BuildCodec.encodeSpec(finished.build()))
                    .setReport(BuildCodec.encodeReport(finished.report()));
        }

        @Override
        public void visit(QueueEvent.SessionOpened opened) {
            message.setSessionOpened(BuildCodec.encodeSession(opened.session()));
        }

        @Override
        public void visit(QueueEvent.SessionSuspicionChanged suspicion) {
            message.setSessionSuspicionChanged(BuildCodec.encodeSession(suspicion.session()));
        }

        @Override
        public void visit(QueueEvent.SessionClosed closed) {
            message.setSessionClosed(BuildCodec.encodeSession(closed.session()));
        }

        @Override
        public void visit(QueueEvent.BudgetChanged budget) {
            message.getBudgetChangedBuilder().setBudget(budget.budget()).setActor(budget.actor());
        }

        @Override
        public void visit(QueueEvent.LandingPaused paused) {
            message.getLandingPausedBuilder()
                    .setReason(paused.reason())
                    .setActor(paused.actor())
                    .setAllowUrgent(paused.allowUrgent());
        }

        @Override
        public void visit(QueueEvent.LandingResumed resumed) {
            message.getLandingResumedBuilder().setActor(resumed.actor());
        }

        @Override
        public void visit(QueueEvent.WorkerDrainChanged drain) {
            message.getWorkerDrainChangedBuilder()
                    .setWorkerName(drain.workerName())
                    .setDrained(drain.drained())
                    .setActor(drain.actor());
        }

        @Override
        public void visit(QueueEvent.UrgencyChanged urgency) {
            message.getUrgencyChangedBuilder()
                    .setChange(urgency.change().value())
                    .setUrgent(urgency.urgent())
                    .setActor(urgency.actor());
        }

        @Override
        public void visit(AttributionEvent attribution) {
            message.setAttribution(AttributionEventCodec.encodeEvent(attribution));
        }

        @Override
        public void visit(MainlineEvent mainline) {
            message.setMainline(MainlineEventCodec.encodeEvent(mainline));
        }
    }
}
