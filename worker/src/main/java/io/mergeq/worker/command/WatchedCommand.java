package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The first message to a {@link Watchdog}. It uses only the JDK, as the watchdog requires.
 *
 * @param directory the working directory
 * @param startFile a file to create just before {@code scriptFile} runs
 * @param sandboxPrefix the words that precede the command; empty without a sandbox
 * @param variables the command's whole environment
 */
record WatchedCommand(
        String directory,
        String scriptFile,
        String startFile,
        List<String> sandboxPrefix,
        Map<String, String> variables) {
    static WatchedCommand readFrom(DataInputStream input) throws IOException {
        String directory = readString(input);
        String scriptFile = readString(input);
        String startFile = readString(input);
        List<String> sandboxPrefix = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            sandboxPrefix.add(readString(input));
        }
        Map<String, String> variables = new HashMap<>();
        for (int count = input.readInt(); count > 0; count--) {
            variables.put(readString(input), readString(input));
        }
        return new WatchedCommand(directory, scriptFile, startFile, sandboxPrefix, variables);
    }

    void writeTo(DataOutputStream output) throws IOException {
        writeString(output, directory);
        writeString(output, scriptFile);
        writeString(output, startFile);
        output.writeInt(sandboxPrefix.size());
        for (String word : sandboxPrefix) {
            writeString(output, word);
        }
        output.writeInt(variables.size());
        for (Map.Entry<String, String> variable : variables.entrySet()) {
            writeString(output, variable.getKey());
            writeString(output, variable.getValue());
        }
        output.flush();
    }

    private static String readString(DataInputStream input) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return new String(bytes, UTF_8);
    }

    /** {@link DataOutputStream#writeUTF} is limited to 64 KiB, which a variable can exceed. */
    private static void writeString(DataOutputStream output, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        output.writeInt(bytes.length);
        output.write(bytes);
    }
}
