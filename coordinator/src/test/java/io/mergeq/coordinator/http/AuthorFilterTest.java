package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeFilter;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.simulation.SimulationSpec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AuthorFilterTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @Test
    void listsThePendingAndFinalChangesOfEveryAuthorThatTheTextNames() {
        submitChange("old", "Alice Chen <achen@example.com>");
        submitChange("other", "Malice <malice@example.com>");
        submitChange("recent", "陈 <alice@example.com>");
        submitChange("pending", "Alice Wu <wu@example.com>");
        Stream.of("old", "other", "recent").forEach(server.client::cancelChange);

        assertThat(listIds("alice")).containsExactly("pending", "recent", "old");
        assertThat(listIds("alice chen")).containsExactly("old");
        assertThat(listIds("wu@example.com")).containsExactly("pending");
        assertThat(listIds("example.com")).isEmpty();

        submitChange("exact", "alice");
        assertThat(listIds("alice")).containsExactly("exact");
    }

    private void submitChange(String id, String author) {
        server.client.submitChange(
                new SubmitRequest(id, author, null, List.of("x"), 0, null, SimulationSpec.of(1, 0, List.of())));
    }

    private List<String> listIds(String author) {
        return ReadRoutesTest.listIds(server.client, new ChangeFilter(null, author, null), 1);
    }
}
