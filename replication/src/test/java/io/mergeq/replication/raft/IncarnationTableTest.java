package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncarnationTableTest {
    @Test
    void lossCountsUntilTheQueueHasStartedItsEpoch(@TempDir Path directory) throws IOException {
        IncarnationTable table = new IncarnationTable("a", directory, Duration.ZERO);
        table.raiseEpoch(Set.of("b", "c"), Optional.of(100L));
        long firstEpoch = table.getEpoch();
        table.raiseEpoch(Set.of("d"), Optional.of(200L));
        long secondEpoch = table.getEpoch();
        table.raiseEpoch();

        IncarnationTable reopened = new IncarnationTable("a", directory, Duration.ZERO);

        assertThat(reopened.findLossTimeMs(0)).contains(100L);
        assertThat(reopened.findLossTimeMs(firstEpoch)).contains(200L);
        assertThat(reopened.findLossTimeMs(secondEpoch)).isEmpty();
    }
}
