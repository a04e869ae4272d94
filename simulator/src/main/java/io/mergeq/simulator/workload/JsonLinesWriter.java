package io.mergeq.simulator.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** Writes one JSON value per line. */
public final class JsonLinesWriter implements Closeable {
    private final Writer writer;

    public JsonLinesWriter(Writer writer) {
        this.writer = new BufferedWriter(writer);
    }

    /** Creates or replaces {@code file}, which is gzip-compressed if its name ends in {@code .gz}. */
    public static JsonLinesWriter createFile(Path file) throws IOException {
        OutputStream output = Files.newOutputStream(file);
        return new JsonLinesWriter(new OutputStreamWriter(
                JsonLinesReader.isCompressed(file) ? new GZIPOutputStream(output) : output, StandardCharsets.UTF_8));
    }

    /** Appends {@code value}. An I/O error throws an {@link UncheckedIOException}. */
    public void writeLine(JsonNode value) {
        try {
            writer.append(value.toString()).append('\n');
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
