package io.mergeq.protocol.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Frames a stored message: one byte of format version, the message, and the big-endian CRC-32C of both. */
public final class Envelope {
    /** The version of every stored format, including the history rows that a snapshot holds. */
    public static final int FORMAT_VERSION = 1;

    private static final int VERSION_BYTES = 1;
    private static final int CHECKSUM_BYTES = Integer.BYTES;

    private Envelope() {}

    public static byte[] wrapMessage(MessageLite message) {
        byte[] body = message.toByteArray();
        byte[] bytes = new byte[VERSION_BYTES + body.length + CHECKSUM_BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(bytes).put((byte) FORMAT_VERSION).put(body);
        buffer.putInt(computeChecksum(bytes, buffer.position()));
        return bytes;
    }

    /**
     * Verifies and parses {@code bytes}.
     *
     * @param sourceName names the data in error messages
     * @throws StoredFormatException if the data is corrupt or its format version is unsupported
     */
    public static <T> T unwrapMessage(byte[] bytes, Parser<T> parser, String sourceName) {
        int checksumOffset = bytes.length - CHECKSUM_BYTES;
        if (checksumOffset < VERSION_BYTES
                || ByteBuffer.wrap(bytes).getInt(checksumOffset) != computeChecksum(bytes, checksumOffset)) {
            throw new StoredFormatException(
                    sourceName + " is corrupt: checksum mismatch in " + bytes.length + " bytes");
        }
        int version = Byte.toUnsignedInt(bytes[0]);
        if (version != FORMAT_VERSION) {
            throw new StoredFormatException(sourceName + " has format version " + version
                    + ", but this release reads only version " + FORMAT_VERSION);
        }
        return parseMessage(ByteBuffer.wrap(bytes, VERSION_BYTES, checksumOffset - VERSION_BYTES), parser, sourceName);
    }

    /** Returns the CRC-32C of the first {@code length} bytes. */
    public static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    static <T> T parseMessage(ByteBuffer bytes, Parser<T> parser, String sourceName) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new StoredFormatException(sourceName + " is corrupt: " + exception.getMessage(), exception);
        }
    }
}
