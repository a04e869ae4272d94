package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first letter of a change's id is its target. */
class PushBisectionTest {
    private final PushBisection bisection = new PushBisection();

    @Test
    void halvesTheSuspectsAlthoughOtherChangesBecomeLandableAheadOfThem() {
        bisection.recordFailedPush(createIds("c", "d", "e", "f"));
        assertThat(selectChanges("a", "b", "c", "d", "e", "f", "g")).containsExactly("c", "d");

        bisection.recordResolution(createIds("c", "d"));
        assertThat(selectChanges("a", "b", "e", "f", "g")).containsExactly("e");
    }

    @Test
    void remembersASuspectWhileItIsBuiltAgain() {
        bisection.recordFailedPush(createIds("b"));
        assertThat(selectChanges("a", "c")).containsExactly("a", "c");

        bisection.recordResolution(createIds("a", "c"));
        assertThat(selectChanges("d", "b", "e")).containsExactly("b");
    }

    @Test
    void landsANewDependencyOfTheSuspectFirst() {
        bisection.recordFailedPush(createIds("b1"));
        assertThat(selectChanges("a", "b2", "b1", "c")).containsExactly("a", "b2");
    }

    private List<String> selectChanges(String... landableIds) {
        List<LandingUnit> changes = createIds(landableIds).stream()
                .map(id -> new ChangeSpec(id, "author", "", List.of(id.value().substring(0, 1)), 1, null))
                .map(spec -> new Submission(spec, new Payload("test", "", List.of()), "author", ""))
                .map(LandingUnit::of)
                .toList();
        return bisection.selectChanges(changes).stream()
                .map(change -> change.getId().value())
                .toList();
    }

    private static List<ChangeId> createIds(String... ids) {
        return Stream.of(ids).map(ChangeId::new).toList();
    }
}
