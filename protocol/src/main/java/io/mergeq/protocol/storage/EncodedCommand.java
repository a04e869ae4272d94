package io.mergeq.protocol.storage;

import io.mergeq.core.command.Command;
import java.util.List;

/** A command with its message, so that each coordinator encodes it once, on the thread that creates or receives it. */
public final class EncodedCommand {
    private final Command command;
    private final LogProto.Command message;
    private final int byteCount;

    public EncodedCommand(Command command) {
        this.command = command;
        this.message = CommandCodec.encodeCommand(command);
        this.byteCount = message.getSerializedSize();
    }

    public static List<EncodedCommand> encodeCommands(List<? extends Command> commands) {
        return commands.stream().map(EncodedCommand::new).toList();
    }

    public Command getCommand() {
        return command;
    }

    public LogProto.Command getMessage() {
        return message;
    }

    public int getByteCount() {
        return byteCount;
    }
}
