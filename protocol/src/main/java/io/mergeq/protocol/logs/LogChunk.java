package io.mergeq.protocol.logs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The part of a build's log from some offset on. Offsets count every byte that the build has written, including those
 * that a long log omits, so a reader can move from the running build to its stored log.
 *
 * @param nextOffset where the next read continues
 * @param complete whether the log ends there
 */
public record LogChunk(ByteString content, long nextOffset, boolean complete) {
    /** A log keeps this many of its first bytes. */
    public static final int HEAD_BYTES = 256 << 10;

    /** A log keeps this many of its last bytes. */
    public static final int TAIL_BYTES = 768 << 10;

    private static final Pattern OMISSION_NOTE = Pattern.compile("\nmergeq: (\\d{1,18}) bytes omitted\n");

    /** Returns the line that stands between the head and the tail of a long log. */
    public static ByteString formatOmissionNote(long omittedBytes) {
        return ByteString.copyFromUtf8("\nmergeq: " + omittedBytes + " bytes omitted\n");
    }

    /**
     * Returns what follows {@code offset} in {@code log}, which the chunk shares and the caller must not modify. A chunk of
     * an incomplete log never ends inside a character.
     */
    public static LogChunk fromLog(byte[] log, long offset, boolean complete) {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(log);
        int end = complete ? log.length : findLastCharacterEnd(log);
        int tailStart = log.length - TAIL_BYTES;
        Matcher note = OMISSION_NOTE.matcher(
                tailStart > HEAD_BYTES ? bytes.substring(HEAD_BYTES, tailStart).toStringUtf8() : "");
        if (!note.matches()) {
            return new LogChunk(bytes.substring((int) Math.min(offset, end), end), end, complete);
        }
        long tailOffset = HEAD_BYTES + Long.parseLong(note.group(1));
        ByteString tail = bytes.substring(tailStart, end);
        ByteString content = offset >= tailOffset
                ? tail.substring((int) Math.min(offset - tailOffset, tail.size()))
                : bytes.substring((int) Math.min(offset, HEAD_BYTES), HEAD_BYTES)
                        .concat(formatOmissionNote(tailOffset - Math.max(offset, HEAD_BYTES)))
                        .concat(tail);
        return new LogChunk(content, tailOffset + tail.size(), complete);
    }

    /** Returns this chunk for a log that has {@code byteCount} further bytes at its start. */
    public LogChunk shiftOffset(long byteCount) {
        return new LogChunk(content, nextOffset + byteCount, complete);
    }

    /** In UTF-8, the number of leading one bits of a sequence's first byte is the sequence's length. */
    private static int findLastCharacterEnd(byte[] log) {
        for (int length = 1; length <= Math.min(3, log.length); length++) {
            int leadingOneCount = Integer.numberOfLeadingZeros(~(log[log.length - length] << 24));
            if (leadingOneCount != 1) {
                return leadingOneCount > length ? log.length - length : log.length;
            }
        }
        return log.length;
    }
}
