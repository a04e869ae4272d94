package io.mergeq.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads many trees through one {@code git cat-file} process. Not thread-safe. */
final class TreeReader implements AutoCloseable {
    private static final Pattern HEADER = Pattern.compile("[0-9a-f]{40} tree (\\d{1,9})");

    private final Process process;
    private final DataInputStream responses;
    private final CompletableFuture<Void> closing = new CompletableFuture<>();

    /** The process ends after {@code timeout}, so that no read blocks for longer. */
    TreeReader(Git git, Duration timeout) throws IOException {
        process = git.createProcessBuilder(List.of("cat-file", "--batch"))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        responses = new DataInputStream(process.getInputStream());
        Future<?> unused = closing.completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenRun(process::destroy);
    }

    /** Returns the content of the tree that {@code revision} names. */
    byte[] readTree(String revision) throws IOException {
        process.getOutputStream().write((revision + "\n").getBytes(ISO_8859_1));
        process.getOutputStream().flush();
        StringBuilder line = new StringBuilder();
        for (int character; (character = responses.readUnsignedByte()) != '\n'; ) {
            line.append((char) character);
        }
        Matcher header = HEADER.matcher(line);
        if (!header.matches()) {
            throw new IOException("expected the tree " + revision + ", got '" + line + "'");
        }
        byte[] content = new byte[Integer.parseInt(header.group(1))];
        responses.readFully(content);
        responses.skipNBytes(1);
        return content;
    }

    @Override
    public void close() {
        closing.complete(null);
    }
}
