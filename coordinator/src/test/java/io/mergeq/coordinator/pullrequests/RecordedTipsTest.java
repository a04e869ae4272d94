package io.mergeq.coordinator.pullrequests;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordedTipsTest {
    private final InMemoryQueueService service = new InMemoryQueueService();

    @ParameterizedTest
    @CsvSource({"500, first", "1999, first", "2000, second", "3000,"})
    void findsTheTipThatWasRecordedAtATime(long timeMs, String expectedTip) {
        recordTip(1_000, null, "first");
        recordTip(2_000, "first", "second");
        recordTip(3_000, "second", "third");

        assertThat(new RecordedTips(service.getHistory(), QueueName.DEFAULT).findTipAt(Instant.ofEpochMilli(timeMs)))
                .isEqualTo(Optional.ofNullable(expectedTip));
        assertThat(new RecordedTips(service.getHistory(), QueueName.DEFAULT).startsAfter(Instant.ofEpochMilli(timeMs)))
                .isEqualTo(timeMs < 1_000);
    }

    @Test
    void ignoresTheTipsOfAnotherQueue() {
        recordTip(1_000, null, "first");

        assertThat(new RecordedTips(service.getHistory(), new QueueName("other")).findTipAt(Instant.EPOCH))
                .isEmpty();
    }

    private void recordTip(long timeMs, String oldCommit, String commit) {
        MainlineUpdate update = new MainlineUpdate(oldCommit, commit, false, List.of(), false, List.of(), List.of());
        assertThat(service.applyCommand(timeMs, new MainlineCommand.UpdateMainline(update, 0)))
                .isEmpty();
    }
}
