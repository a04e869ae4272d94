package io.mergeq.protocol.storage;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.QueueName;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * Converts events to and from event log rows. The row of a resolved change holds only the change's id, and that of a control
 * has the field of the control's command.
 */
public final class EventCodec {
    private static final MessageMapper<QueueEvent, EventProto.QueueEvent> EVENT = createEventMapper();
    private static final MessageMapper<BuildSpec, TypesProto.BuildSpec> BUILD =
            Mappers.createFactory().createMapper(BuildSpec.class, TypesProto.BuildSpec.getDefaultInstance());

    private EventCodec() {}

    /** An event, its queue, and the time of its transition. */
    public record TimedEvent(long timeMs, QueueName queue, QueueEvent event) {}

    public static byte[] encodeEvent(long timeMs, QueueName queue, QueueEvent event) {
        var message = EventProto.QueueEvent.newBuilder().setTimeMs(timeMs).setQueue(Mappers.encodeQueueName(queue));
        if (event instanceof QueueEvent.ControlApplied applied) {
            return message.build()
                    .toByteString()
                    .concat(CommandCodec.encodeCommand(applied.control()).toByteString())
                    .toByteArray();
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            message.getChangeResolvedBuilder()
                    .setChange(resolved.outcome().spec().id().value());
        } else if (event instanceof QueueEvent.BuildFunded funded) {
            message.setBuildFunded(BUILD.encodeValue(funded.build())).addAllCheckTargets(funded.checkTargets());
        } else {
            message.mergeFrom(EVENT.encodeValue(event));
        }
        return message.build().toByteArray();
    }

    /** Decodes a row. {@code outcomeLookup} supplies the outcome of a resolved change. */
    public static TimedEvent decodeEvent(byte[] bytes, Function<ChangeId, ChangeOutcome> outcomeLookup) {
        var message = Envelope.parseMessage(ByteBuffer.wrap(bytes), EventProto.QueueEvent.parser(), "event");
        QueueEvent event = switch (message.getTypeCase()) {
            case CHANGE_RESOLVED ->
                new QueueEvent.ChangeResolved(outcomeLookup.apply(
                        new ChangeId(message.getChangeResolved().getChange())));
            case BUILD_FUNDED ->
                new QueueEvent.BuildFunded(
                        BUILD.decodeMessage(message.getBuildFunded()), List.copyOf(message.getCheckTargetsList()));
            case TYPE_NOT_SET -> decodeControl(message);
            default -> EVENT.decodeMessage(message);
        };
        return new TimedEvent(message.getTimeMs(), Mappers.decodeQueueName(message.getQueue()), event);
    }

    private static QueueEvent decodeControl(EventProto.QueueEvent message) {
        ByteBuffer fields = message.getUnknownFields().toByteString().asReadOnlyByteBuffer();
        if (CommandCodec.decodeCommand(Envelope.parseMessage(fields, LogProto.Command.parser(), "event"))
                instanceof Control control) {
            return new QueueEvent.ControlApplied(control);
        }
        throw new StoredFormatException("event has a type that this release does not support");
    }

    private static MessageMapper<QueueEvent, EventProto.QueueEvent> createEventMapper() {
        MapperFactory factory = Mappers.createFactory();
        factory.excludeSubtype(QueueEvent.ControlApplied.class);
        factory.excludeSubtype(QueueEvent.ChangeResolved.class);
        factory.excludeSubtype(QueueEvent.BuildFunded.class);
        return factory.createMapper(QueueEvent.class, EventProto.QueueEvent.getDefaultInstance());
    }
}
