package io.mergeq.protocol.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LogChunkTest {
    private static final String TAIL = "t".repeat(LogChunk.TAIL_BYTES - 3) + "end";
    private static final byte[] LONG_LOG =
            ("h".repeat(LogChunk.HEAD_BYTES) + "\nmergeq: 100 bytes omitted\n" + TAIL).getBytes(UTF_8);
    private static final long WRITTEN_BYTES = LogChunk.HEAD_BYTES + 100 + LogChunk.TAIL_BYTES;

    @Test
    void offsetsCountOmittedBytes() {
        assertThat(LogChunk.fromLog(LONG_LOG, 0, true))
                .isEqualTo(new LogChunk(ByteString.copyFrom(LONG_LOG), WRITTEN_BYTES, true));
        assertThat(readLongLog(LogChunk.HEAD_BYTES - 1)).isEqualTo("h\nmergeq: 100 bytes omitted\n" + TAIL);
        assertThat(readLongLog(LogChunk.HEAD_BYTES + 60)).isEqualTo("\nmergeq: 40 bytes omitted\n" + TAIL);
        assertThat(readLongLog(WRITTEN_BYTES - 3)).isEqualTo("end");
        assertThat(readLongLog(Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void readerOfAGrowingLogGetsWholeCharacters() {
        String expected = "aé错😀z";
        byte[] log = expected.getBytes(UTF_8);
        StringBuilder text = new StringBuilder();
        long offset = 0;

        for (int length = 0; length <= log.length; length++) {
            LogChunk chunk = LogChunk.fromLog(Arrays.copyOf(log, length), offset, false);
            text.append(chunk.content().toStringUtf8());
            offset = chunk.nextOffset();
        }

        assertThat(text).hasToString(expected);
    }

    private static String readLongLog(long offset) {
        return LogChunk.fromLog(LONG_LOG, offset, true).content().toStringUtf8();
    }
}
