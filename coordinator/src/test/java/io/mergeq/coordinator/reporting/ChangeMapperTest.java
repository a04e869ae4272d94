package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.VerdictDetail;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.InMemoryChangeHistory;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.Verdict;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangeMapperTest {
    @Test
    void changeFoundOnTheMainlineNamesNoBuild() {
        ChangeSpec spec = new ChangeSpec(new ChangeId("restored"), "author", "", List.of("target"), 1, null);
        ChangeOutcome outcome =
                new ChangeOutcome(spec, 0, 0, 1, new Verdict.Landed(BuildId.UNKNOWN, 0, "abc"), List.of());

        VerdictDetail verdict = ChangeMapper.COMPLETE
                .toDetail(
                        new FinalChange(outcome, new Payload("test", "", List.of()), "user", ""),
                        Set.of(),
                        new InMemoryChangeHistory())
                .verdict();

        assertThat(verdict.build()).isNull();
        assertThat(verdict.message()).isEqualTo("found on the mainline, commit abc");
    }
}
