package io.mergeq.coordinator.notifications;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.mergeq.config.NotificationType;
import io.mergeq.config.ReceiverConfig;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A queue whose changes fail on request, and a manual clock. */
final class NotificationFixture extends Ticker {
    final InMemoryQueueService service = new InMemoryQueueService();
    final NotificationFactory factory = new NotificationFactory(service, "lineage", URI.create("http://127.0.0.1:1"));

    private final AtomicLong nanos = new AtomicLong();

    NotificationFixture() {
        service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
    }

    static ReceiverConfig createConfig(String url, String... queues) {
        return new ReceiverConfig(
                "chat",
                URI.create(url),
                Optional.empty(),
                List.of(NotificationType.values()),
                List.of(queues),
                Optional.empty());
    }

    @Override
    public long read() {
        return nanos.get();
    }

    void advanceTime(Duration duration) {
        nanos.addAndGet(duration.toNanos());
    }

    /** Fails the change {@code id}, by cancelling its parent. */
    void failChange(String id) {
        ChangeId parent = new ChangeId("parent-of-" + id);
        submitChange(parent, null);
        submitChange(new ChangeId(id), parent);
        applyCommand(new Command.CancelChange(parent, "alice", true));
    }

    void submitChange(ChangeId id, @Nullable ChangeId parent) {
        ChangeSpec spec = new ChangeSpec(id, "alice", "Title", List.of("app"), 1, parent);
        applyCommand(new Command.SubmitChange(
                new Submission(spec, new Payload("test/1", "", List.of()), "alice", id.value())));
    }

    void applyCommand(Command command) {
        assertThat(service.applyCommand(command)).isEmpty();
    }
}
