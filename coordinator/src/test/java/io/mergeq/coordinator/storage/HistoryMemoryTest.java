package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryMemoryTest {
    /** Every change shares this text, which counts as 8 MiB. */
    private static final String LARGE_TARGET = "x".repeat(4 << 20);

    private static final int CHANGE_COUNT = 40;

    private final KeyValueStore store = new InMemoryKeyValueStore();
    private final FinalChangeTable table = new FinalChangeTable(store);
    private final EventTable eventTable = new EventTable(store, table, 100);

    @AutoClose
    private final HistoryBuffer buffer = new HistoryBuffer(table, eventTable, new SequenceTable(store), 4_096);

    @BeforeEach
    void addLargeChanges() {
        for (int index = 0; index < CHANGE_COUNT; index++) {
            ChangeSpec spec = new ChangeSpec(SampleLog.createId(index), "author", "", List.of(LARGE_TARGET), 1, null);
            ChangeOutcome outcome = new ChangeOutcome(spec, index, 0, 0, new Verdict.Cancelled("author"), List.of());
            buffer.addChange(
                    new FinalChange(outcome, new Payload("test", "", List.of()), "author", "", QueueName.DEFAULT));
            buffer.appendEvents(new Transition(0, List.of(new QueueEvent.ChangeResolved(outcome)), null));
        }
    }

    @Test
    void bufferEvictsLargeItemsBelowItsCapacity() {
        assertThat(buffer.findChange(SampleLog.createId(0)) == null).isTrue();
        assertThat(buffer.findEvents(0, 1) == null).isTrue();
        assertThat(table.findChange(SampleLog.createId(0))).isNotNull();
        assertThat(buffer.findChange(SampleLog.createId(CHANGE_COUNT - 1))).isNotNull();
    }

    @Test
    void recentOutcomesAreTheLatestThatFit() {
        buffer.flushWrites();

        assertThat(table.getRecentOutcomes(CHANGE_COUNT))
                .map(ChangeOutcome::sequence)
                .hasSize(32)
                .isSorted()
                .endsWith(CHANGE_COUNT - 1L);
    }

    @Test
    void pageOfLargeEventsEndsEarly() throws CursorExpiredException {
        buffer.flushWrites();

        assertThat(eventTable.readEvents(2, CHANGE_COUNT))
                .map(LoggedEvent::sequence)
                .containsExactly(3L, 4L, 5L, 6L);
    }
}
