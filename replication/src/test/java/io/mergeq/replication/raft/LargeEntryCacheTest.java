package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LargeEntryCacheTest {
    private final LargeEntryCache cache = new LargeEntryCache();

    @Test
    void readsALargeEntryOnceUntilTheLogIsTruncated() {
        assertThat(readTerm(1)).isEqualTo(1);
        assertThat(readTerm(2)).isEqualTo(1);

        cache.discardEntries();

        assertThat(readTerm(3)).isEqualTo(3);
    }

    @Test
    void discardsAnEntryThatWasReadDuringATruncation() {
        cache.getEntry(1, index -> {
            cache.discardEntries();
            return createEntry(1);
        });

        assertThat(readTerm(2)).isEqualTo(2);
    }

    @Test
    void damagedEntryStaysDamaged() {
        LogEntry damaged = createEntry(1);
        damaged.getData().put(0, (byte) 1);

        assertThat(cache.getEntry(1, index -> damaged).isCorrupted()).isTrue();
    }

    private long readTerm(long storedTerm) {
        return cache.getEntry(1, index -> createEntry(storedTerm)).getId().getTerm();
    }

    private static LogEntry createEntry(long term) {
        LogEntry entry = new LogEntry(EnumOutter.EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(1, term));
        entry.setData(ByteBuffer.allocate(1 << 20));
        entry.setChecksum(entry.checksum());
        return entry;
    }
}
