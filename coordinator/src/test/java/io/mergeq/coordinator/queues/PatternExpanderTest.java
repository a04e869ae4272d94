package io.mergeq.coordinator.queues;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.landing.RefListing;
import io.mergeq.git.landing.RemoteRefs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatternExpanderTest {
    private static final QueueName RELEASE = new QueueName("release");
    private static final QueueName CHILD = new QueueName("release/1");
    private static final QueueSettings PATTERN = QueueSettings.INITIAL.withMainline("", "release/*");
    private static final QueueSettings SETTINGS =
            PATTERN.withMainline("", "release/1").withOrigin(false, RELEASE);

    private final InMemoryQueueService cluster = new InMemoryQueueService();
    private final DeletedBranches deletedBranches = new DeletedBranches();
    private final PatternExpander expander = new PatternExpander(cluster);

    @ParameterizedTest
    @CsvSource({"false, false, false", "true, true, false", "true, false, true"})
    void queueStaysOnlyIfItsLandingsHaveGoneWithTheFence(boolean hasLanded, boolean hasFence, boolean isKept) {
        cluster.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        cluster.applyCommand(new Control.SetQueue(RELEASE, PATTERN, "admin"));
        cluster.applyCommand(new Control.SetQueue(CHILD, SETTINGS, "admin"));
        List<QueueSummary> queues =
                List.of(new QueueSummary(CHILD, SETTINGS, 0, 0, 0, "tip", hasLanded, false, false, false, false));
        RefListing listing =
                new RefListing(null, hasFence ? Map.of("refs/mergeq/branches/release_1/fence", "fence") : Map.of());

        expander.removeQueues(deletedBranches.observeListing(queues, listing, RemoteRefs.FENCE_REF));
        assertThat(hasChild()).isTrue();
        expander.removeQueues(deletedBranches.observeListing(queues, listing, RemoteRefs.FENCE_REF));

        assertThat(hasChild()).isEqualTo(isKept);
    }

    @Test
    void slowListingKeepsTheSettingsOfAQueueThatWasAddedMeanwhile() {
        cluster.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        cluster.applyCommand(new Control.SetQueue(RELEASE, PATTERN, "admin"));
        List<QueueSummary> queues =
                List.of(new QueueSummary(RELEASE, PATTERN, 0, 0, 0, null, false, false, false, false, false));
        RefListing listing = new RefListing(null, Map.of("refs/heads/release/1", "tip"));
        expander.addQueues(queues, listing);
        assertThat(hasChild()).isTrue();
        QueueSettings expectedSettings = SETTINGS.withOverrides(new QueueOverrides(null, null, "make check", null));
        cluster.applyCommand(new Control.SetQueue(CHILD, expectedSettings, "admin"));

        expander.addQueues(queues, listing);

        assertThat(cluster.forQueue(CHILD).readState(QueueView::getSettings).join())
                .isEqualTo(expectedSettings);
    }

    private boolean hasChild() {
        return cluster.readState(view -> view.getCluster().findQueue(CHILD) != null)
                .join();
    }
}
