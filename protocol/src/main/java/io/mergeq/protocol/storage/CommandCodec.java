package io.mergeq.protocol.storage;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;

/** Converts commands and their rejections to and from Protobuf messages. */
public final class CommandCodec {
    private static final MessageMapper<Command, LogProto.Command> COMMAND =
            Mappers.createFactory().createMapper(Command.class, LogProto.Command.getDefaultInstance());
    private static final MessageMapper<Rejection, LogProto.Rejection> REJECTION =
            Mappers.createFactory().createMapper(Rejection.class, LogProto.Rejection.getDefaultInstance());

    private CommandCodec() {}

    public static LogProto.Command encodeCommand(Command command) {
        return command instanceof Command.InQueue addressed
                ? COMMAND.encodeValue(addressed.command()).toBuilder()
                        .setQueue(Mappers.encodeQueueName(addressed.queue()))
                        .build()
                : COMMAND.encodeValue(command);
    }

    public static Command decodeCommand(LogProto.Command message) {
        return Command.InQueue.addressCommand(
                Mappers.decodeQueueName(message.getQueue()), COMMAND.decodeMessage(message));
    }

    public static LogProto.Rejection encodeRejection(Rejection rejection) {
        return REJECTION.encodeValue(rejection);
    }

    public static Rejection decodeRejection(LogProto.Rejection message) {
        return REJECTION.decodeMessage(message);
    }
}
