package io.mergeq.protocol.storage;

/** Converts log entries to and from bytes that hold a format version and a checksum. */
public final class CommandBatchCodec {
    private CommandBatchCodec() {}

    public static byte[] encodeEntry(CommandBatch entry) {
        var message = LogProto.LogEntry.newBuilder()
                .setTimeMs(entry.timeMs())
                .setSuspicionBlocksRenewal(entry.suspicionBlocksRenewal());
        entry.commands().forEach(command -> message.addCommands(CommandCodec.encodeCommand(command)));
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
