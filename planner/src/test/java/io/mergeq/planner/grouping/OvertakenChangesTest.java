package io.mergeq.planner.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OvertakenChangesTest {
    private int lookupCount;

    @ParameterizedTest
    @ValueSource(ints = {200, 2_000})
    void examinesABacklogOnAllTargetsInLinearTime(int changeCount) {
        PlannedQueue queue = new PlannedQueue(Policy.NO_SPECULATION, 1);
        IntStream.range(0, changeCount).forEach(index -> queue.submitChange("c" + index, ChangeSpec.ALL_TARGETS));
        Set<PendingChange> heldChanges = new HashSet<>(queue.getView().getPendingChanges()) {
            @Override
            public boolean contains(Object change) {
                lookupCount++;
                return super.contains(change);
            }
        };
        heldChanges.remove(queue.getChange("c9"));

        ChangeIntake.removeOvertakenChanges(heldChanges);

        assertThat(lookupCount).isLessThanOrEqualTo(changeCount);
        assertThat(heldChanges)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(10, changeCount)
                        .mapToObj(index -> queue.getChange("c" + index))
                        .toList());
    }
}
