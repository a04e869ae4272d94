package io.mergeq.coordinator.notifications;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.QueueName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NotificationFactoryTest {
    private static final BuildId BUILD = new BuildId(7);

    private final NotificationFixture queue = new NotificationFixture();

    @Test
    void usersTextStaysText() throws IOException {
        String text = "<!channel> *a* &amp; \"b\"\r\n<@U1|c>";

        JsonNode body = parseBody(new Notification("id", "test", 0, text, "page").putField("title", text));

        assertThat(body.get("text").asText()).isEqualTo("&lt;!channel&gt; *a* &amp;amp; \"b\" &lt;@U1|c&gt;\npage");
        assertThat(body.get("mrkdwn").asBoolean(true)).isFalse();
        assertThat(body.get("title").asText()).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"&", "😀"})
    void longTextIsTruncatedBetweenCharactersAndEntities(String character) throws IOException {
        String text = character.repeat(50_000);

        JsonNode body = parseBody(new Notification("id", "test", 0, text, "page").putField("message", text));

        assertThat(body.get("text").asText()).hasSizeLessThan(4_000).matches("(&amp;|😀)++…\npage");
        assertThat(body.toString().getBytes(StandardCharsets.UTF_8)).hasSizeLessThan(10_000);
    }

    @ParameterizedTest
    @EnumSource(HoldReason.class)
    void describesEveryHoldButTheRoutineOnes(HoldReason reason) throws IOException {
        ChangeId id = new ChangeId("a");
        queue.submitChange(id, null);

        Optional<Notification> notification = findNotification("default", new MainlineEvent.ChangeHeld(id, reason));

        if (Set.of(HoldReason.UNVERIFIED, HoldReason.DEFERRED, HoldReason.GRAPH_EXTENDED)
                .contains(reason)) {
            assertThat(notification).isEmpty();
        } else {
            assertThat(parseBody(notification.orElseThrow()).get("text").asText())
                    .startsWith("Change a \"Title\" by alice is held because ")
                    .endsWith("\nhttp://127.0.0.1:1/#/changes/a");
        }
    }

    @Test
    void stackIsNotifiedOnlyIfTheHoldOfItsRootIs() throws CursorExpiredException {
        ChangeId root = new ChangeId("root");
        ChangeId child = new ChangeId("child");
        queue.submitChange(root, null);
        queue.submitChange(child, root);
        queue.submitChange(new ChangeId("grandchild"), child);
        queue.applyCommand(new Command.HoldChanges(List.of(root), HoldReason.DEFERRED));
        queue.applyCommand(new Command.ReleaseChanges(List.of(root)));
        long routineSequence = queue.service.getHistory().getLastEventSequence();
        queue.applyCommand(new Command.HoldSuspect(root));
        queue.applyCommand(new Command.CancelChange(root, "alice", true));

        assertThat(queue.service.getHistory().readEvents(0, 100))
                .filteredOn(logged -> logged.event() instanceof MainlineEvent.ChangeHeld)
                .hasSize(6)
                .allSatisfy(logged -> assertThat(findNotification(logged).isPresent())
                        .as("%s", logged)
                        .isEqualTo(logged.sequence() > routineSequence));
    }

    @Test
    void describesTheHoldOfAChangeThatIsFinalByNow() throws IOException {
        queue.failChange("a");
        QueueEvent event = new MainlineEvent.ChangeHeld(new ChangeId("a"), HoldReason.SUSPECTED);

        assertThat(parseBody(findNotification("default", event).orElseThrow())
                        .get("author")
                        .asText())
                .isEqualTo("alice");
    }

    @Test
    void filterOfAPatternIncludesItsBranchesAndNoOtherQueue() throws IOException {
        QueueEvent event = new MainlineEvent.MainlineBroken(new MainlineBreakage("abc", BUILD, List.of("app", "lib")));

        assertThat(parseBody(findNotification("release/1.2", event).orElseThrow())
                        .get("text")
                        .asText())
                .startsWith("[release/1.2] The mainline is broken: build b7 fails without any change on app, lib\n");
        assertThat(findNotification("release-tools", event)).isEmpty();
    }

    @Test
    void verifiedPushIsNoRecovery() {
        assertThat(findNotification("default", new MainlineEvent.MainlineVerified(BUILD)))
                .isEmpty();
        assertThat(findNotification("default", new MainlineEvent.MainlineRecovered(BUILD)))
                .isPresent();
    }

    private Optional<Notification> findNotification(String queueName, QueueEvent event) {
        return findNotification(new LoggedEvent(1, 2, new QueueName(queueName), event));
    }

    private Optional<Notification> findNotification(LoggedEvent logged) {
        return queue.factory.findNotification(
                logged, NotificationFixture.createConfig("http://127.0.0.1:1", "default", "release"));
    }

    private static JsonNode parseBody(Notification notification) throws IOException {
        return ApiJson.MAPPER.readTree(notification.formatBody());
    }
}
