package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.VerdictDetail;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.RollbackState;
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
                        new FinalChange(outcome, new Payload("test", "", List.of()), "user", "", QueueName.DEFAULT),
                        Set.of(),
                        RollbackState.EMPTY,
                        new InMemoryChangeHistory())
                .verdict();

        assertThat(verdict.build()).isNull();
        assertThat(verdict.message()).isEqualTo("found on the mainline, commit abc");
    }
}
