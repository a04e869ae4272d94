package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeSummary;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangeSearchTest {
    private static final int MAX_CACHED_SEQUENCES = 16;

    private final InMemoryQueueService service = new InMemoryQueueService();

    @Test
    void findsChangesWhoseSequencesAreFarApart() {
        QueueName other = new QueueName("other");
        service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        service.applyCommand(new Control.SetQueue(other, QueueSettings.INITIAL.withMainline("", "other"), "admin"));
        ChangeSearch search = new ChangeSearch(service, new RecentOutcomes(service::getHistory), MAX_CACHED_SEQUENCES);
        submitChange(QueueName.DEFAULT, "fix-old");
        assertThat(searchIds(search, "fix")).containsExactly("fix-old");

        for (int index = 0; index < MAX_CACHED_SEQUENCES; index++) {
            submitChange(other, "fix-" + index);
        }
        submitChange(QueueName.DEFAULT, "fix-new");

        assertThat(searchIds(search, "fix")).containsExactly("fix-old", "fix-new");
        assertThat(searchIds(search, "ix-")).containsExactly("fix-old", "fix-new");
    }

    private void submitChange(QueueName queue, String id) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "li", "", List.of(id), 1, null);
        assertThat(service.applyCommand(Command.InQueue.addressCommand(
                        queue,
                        new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "li", "")))))
                .isEmpty();
    }

    private static List<String> searchIds(ChangeSearch search, String text) {
        ChangeSearch.Request request = new ChangeSearch.Request(new ChangeSearch.Filter(text, null), null, null, 0, 10);
        return search.searchChanges(Set.of(request), 0).get(request).changes().stream()
                .map(ChangeSummary::id)
                .toList();
    }
}
