package io.mergeq.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntentSearchTest {
    private final List<LoggedEvent> events = new ArrayList<>();
    private final HistoryReader history =
            Reflection.newProxy(HistoryReader.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "getFirstEventSequence" -> 1L;
                case "getLastEventSequence" -> (long) events.size();
                case "readEvents" ->
                    events.stream()
                            .skip((long) arguments[0])
                            .limit((int) arguments[1])
                            .toList();
                default -> throw new UnsupportedOperationException(method.getName());
            });

    @Test
    void findsIntentAtEveryOffsetOfSeveralPages() throws CursorExpiredException {
        LandingIntent expected = appendIntent("first");
        for (int index = 0; index < 250; index++) {
            assertThat(IntentSearch.findIntent(history, QueueName.DEFAULT, "first"))
                    .contains(expected);
            appendIntent("commit" + index);
        }
        assertThat(IntentSearch.findIntent(history, QueueName.DEFAULT, "commit149"))
                .isPresent();
        assertThat(IntentSearch.findIntent(history, QueueName.DEFAULT, "unknown"))
                .isEmpty();
    }

    @Test
    void stopsAtDirectPush() throws CursorExpiredException {
        appendIntent("first");
        appendEvent(new MainlineEvent.MainlineUpdated(
                new MainlineUpdate("first", "direct", false, List.of(), false, List.of(), List.of())));

        assertThat(IntentSearch.findIntent(history, QueueName.DEFAULT, "first")).isEmpty();
    }

    private LandingIntent appendIntent(String commit) {
        LandingIntent intent = new LandingIntent(
                commit, "base", "", 0, List.of(new LandingIntent.Member(new ChangeId(commit), commit)));
        appendEvent(new MainlineEvent.LandingBegun(intent));
        return intent;
    }

    private void appendEvent(QueueEvent event) {
        events.add(new LoggedEvent(events.size() + 1L, 0, QueueName.DEFAULT, event));
    }
}
