package io.mergeq.protocol.storage;

import java.util.List;

/** Converts log entries to and from bytes that hold a format version and a checksum. */
public final class CommandBatchCodec {
    private CommandBatchCodec() {}

    public static byte[] encodeEntry(CommandBatch entry) {
        return encodeEntry(
                entry.timeMs(), EncodedCommand.encodeCommands(entry.commands()), entry.suspicionBlocksRenewal());
    }

    /** Encodes the {@link CommandBatch} with these components. */
    public static byte[] encodeEntry(long timeMs, List<EncodedCommand> commands, boolean suspicionBlocksRenewal) {
        var message =
                LogProto.LogEntry.newBuilder().setTimeMs(timeMs).setSuspicionBlocksRenewal(suspicionBlocksRenewal);
        commands.forEach(command -> message.addCommands(command.getMessage()));
        return Envelope.wrapMessage(message.build());
    }

    /** Decodes an entry, or throws {@link StoredFormatException}. */
    public static CommandBatch decodeEntry(byte[] bytes) {
        var message = Envelope.unwrapMessage(bytes, LogProto.LogEntry.parser(), "log entry");
        return new CommandBatch(
                message.getTimeMs(),
                message.getCommandsList().stream()
                        .map(CommandCodec::decodeCommand)
                        .toList(),
                message.getSuspicionBlocksRenewal());
    }
}
