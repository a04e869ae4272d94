package io.mergeq.protocol.storage;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.mergeq.core.model.RulesVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Frames a stored message: one byte of format version, the message, and the big-endian CRC-32C of both. */
public final class Envelope {
    /** The version of log entries and queue snapshots, whose content the rules version governs. */
    private static final int BASE_FORMAT_VERSION = 1;

    /** A snapshot's manifest has the queue's rules version, so that a release without those rules refuses the snapshot. */
    private static final int MAX_FORMAT_VERSION = RulesVersion.LATEST;

    private static final int VERSION_BYTES = 1;
    private static final int CHECKSUM_BYTES = Integer.BYTES;

    private Envelope() {}

    public static byte[] wrapMessage(MessageLite message) {
        return wrapMessage(message, BASE_FORMAT_VERSION);
    }

    public static byte[] wrapMessage(MessageLite message, int formatVersion) {
        byte[] body = message.toByteArray();
        byte[] bytes = new byte[VERSION_BYTES + body.length + CHECKSUM_BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(bytes).put((byte) formatVersion).put(body);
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
            throw createChecksumError(sourceName, bytes.length);
        }
        requireSupportedVersion(bytes[0], sourceName);
        return parseMessage(ByteBuffer.wrap(bytes, VERSION_BYTES, checksumOffset - VERSION_BYTES), parser, sourceName);
    }

    /** Writes the envelope of the message that is the concatenation of {@code parts}, which are encoded one at a time. */
    static void writeMessageParts(Iterable<? extends MessageLite> parts, OutputStream output) throws IOException {
        CheckedOutputStream checkedOutput = new CheckedOutputStream(output, new CRC32C());
        checkedOutput.write(BASE_FORMAT_VERSION);
        for (MessageLite part : parts) {
            part.writeTo(checkedOutput);
        }
        output.write(Ints.toByteArray((int) checkedOutput.getChecksum().getValue()));
    }

    /** Verifies {@code envelope} as {@link #unwrapMessage} does, in constant memory, and returns the bytes of its message. */
    static ByteSource verifyEnvelope(ByteSource envelope, String sourceName) throws IOException {
        long checksumOffset = envelope.size() - CHECKSUM_BYTES;
        if (checksumOffset < VERSION_BYTES
                || Ints.fromByteArray(
                                envelope.slice(checksumOffset, CHECKSUM_BYTES).read())
                        != envelope.slice(0, checksumOffset)
                                .hash(Hashing.crc32c())
                                .asInt()) {
            throw createChecksumError(sourceName, envelope.size());
        }
        requireSupportedVersion(envelope.slice(0, VERSION_BYTES).read()[0], sourceName);
        return envelope.slice(VERSION_BYTES, checksumOffset - VERSION_BYTES);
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

    private static void requireSupportedVersion(byte version, String sourceName) {
        if (version < BASE_FORMAT_VERSION || version > MAX_FORMAT_VERSION) {
            throw new StoredFormatException(sourceName + " has format version " + Byte.toUnsignedInt(version)
                    + ", but this release reads only versions up to " + MAX_FORMAT_VERSION);
        }
    }

    private static StoredFormatException createChecksumError(String sourceName, long byteCount) {
        return new StoredFormatException(sourceName + " is corrupt: checksum mismatch in " + byteCount + " bytes");
    }
}
