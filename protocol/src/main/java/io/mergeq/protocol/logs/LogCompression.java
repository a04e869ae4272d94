package io.mergeq.protocol.logs;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Compresses build logs with gzip, whose checksum also detects a damaged copy. */
public final class LogCompression {
    /** The largest log, compressed or not, that a coordinator accepts. */
    public static final int MAX_LOG_BYTES = 2 << 20;

    private LogCompression() {}

    public static ByteString compressLog(byte[] content) {
        ByteString.Output compressed = ByteString.newOutput();
        try (OutputStream stream = new GZIPOutputStream(compressed)) {
            stream.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteString();
    }

    /** Returns at most {@link #MAX_LOG_BYTES} of the content of {@code compressed}. */
    public static byte[] decompressLog(byte[] compressed) throws IOException {
        try (InputStream stream = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
            return stream.readNBytes(MAX_LOG_BYTES);
        }
    }
}
