package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePriority;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueOptions;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.UpdateQueueRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueueRoutesTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private final QueueClient admin = server.createClient("admin");
    private final QueueClient tools = admin.forQueue("tools");
    private final QueueClient all = admin.forQueue(QueueNames.ALL);

    @BeforeEach
    void addQueue() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        admin.getQueues().addQueue(createAddition("tools", "main", "{'max_slots':5}"));
    }

    @Test
    void repeatedAdditionHasNoEffectAndConflictingOneIsRefused() {
        assertThat(admin.getQueues()
                        .addQueue(createAddition("tools", "main", "{'max_slots':5}"))
                        .options()
                        .maxSlots())
                .isEqualTo(5);
        assertErrorCode(
                ErrorCode.CONFLICTING_CONTENT, () -> admin.getQueues().addQueue(createAddition("tools", "main", "{}")));
        assertThatThrownBy(() -> admin.getQueues().addQueue(createAddition("second", "main", "{}")))
                .hasMessageContaining("queue tools already has this repository and branch");
        assertErrorCode(
                ErrorCode.PERMISSION_DENIED,
                () -> server.createClient("carol").getQueues().addQueue(createAddition("mine", "other", "{}")));
        assertThat(admin.getQueues().listQueues().queues())
                .extracting(QueueDetail::name)
                .containsExactly("default", "tools");
    }

    @Test
    void updateKeepsAbsentSettingsAndResetsNamedOnes() {
        admin.getQueues()
                .updateQueue(
                        "tools", new UpdateQueueRequest(parseOptions("{'weight':3,'build_command':'make'}"), null));
        QueueOptions options = admin.getQueues()
                .updateQueue(
                        "tools", new UpdateQueueRequest(parseOptions("{'max_group_size':7}"), List.of("max_slots")))
                .options();

        assertThat(options).isEqualTo(parseOptions("{'weight':3,'max_group_size':7,'build_command':'make'}"));
    }

    @Test
    void groupSizeResetsToThatOfDefaultQueue() {
        admin.getQueues()
                .updateQueue(QueueNames.DEFAULT, new UpdateQueueRequest(parseOptions("{'max_group_size':9}"), null));

        assertThat(admin.getQueues()
                        .updateQueue("tools", new UpdateQueueRequest(null, List.of("max_group_size")))
                        .options()
                        .maxGroupSize())
                .isEqualTo(9);
    }

    @Test
    void queueWithPendingChangeIsNotRemoved() {
        tools.submitChange(createRequest("t", "x"));
        assertThatThrownBy(() -> admin.getQueues().removeQueue("tools")).hasMessageContaining("has 1 pending changes");
        admin.cancelChange("t");

        assertThat(admin.getQueues().removeQueue("tools").queues())
                .extracting(QueueDetail::name)
                .containsExactly("tools");
        assertErrorCode(ErrorCode.NOT_FOUND, tools::getQueueSummary);
        assertErrorCode(ErrorCode.NOT_FOUND, () -> tools.submitChange(createRequest("u", "x")));
        assertThat(admin.explainChange("t", Duration.ZERO).change().queue()).isEqualTo("tools");
    }

    @Test
    void requestWithoutQueueMeansDefaultAndChangeIdNeedsNone() {
        admin.submitChange(createRequest("d", "x"));
        tools.submitChange(createRequest("t", "x"));

        assertThat(admin.getChange("t").queue()).isEqualTo("tools");
        assertThat(admin.getChange("t").dependencies()).isEmpty();
        assertThat(admin.explainChange("t", Duration.ZERO).change().id()).isEqualTo("t");
        assertThat(admin.getControls().setChangeUrgent("t", true).queue()).isEqualTo("tools");
        assertThat(admin.getQueueSummary().pendingCount()).isEqualTo(1);
        assertThat(all.getQueueSummary().pendingCount()).isEqualTo(2);
        assertThat(ReadRoutesTest.listIds(admin, ChangeFilter.ALL, 10)).containsExactly("d");
        assertThat(admin.getControls().listControls(null, 10).events()).isEmpty();
        assertThat(tools.getControls().listControls(null, 10).events()).hasSize(2);
        assertErrorCode(ErrorCode.CONFLICTING_CONTENT, () -> admin.submitChange(createRequest("t", "x")));
    }

    @Test
    void listOfAllQueuesMergesEveryPage() {
        for (int index = 0; index < 8; index++) {
            (index % 3 == 0 ? admin : tools).submitChange(createRequest("c" + index, "x"));
        }
        assertThat(admin.cancelChanges(List.of("c1", "c3", "c2", "c0", "absent"))
                        .results())
                .extracting(result -> result.error() == null)
                .containsExactly(true, true, true, true, false);

        for (int limit : List.of(1, 3, 10)) {
            assertThat(ReadRoutesTest.listIds(all, ChangeFilter.ALL, limit))
                    .containsExactly("c4", "c5", "c6", "c7", "c0", "c3", "c2", "c1");
            assertThat(ReadRoutesTest.listIds(tools, new ChangeFilter(null, "ADMIN", null), limit))
                    .containsExactly("c4", "c5", "c7", "c2", "c1");
        }
        assertThat(tools.getStatistics(0L, null).outcomeCount()).isEqualTo(2);
        assertThat(admin.getStatistics(0L, null).outcomeCount()).isEqualTo(2);
    }

    @Test
    void updateOfAPatternChangesOnlyTheNamedFieldsOfItsQueues() {
        addPatternWithChild();
        QueueOptions expectedOptions = parseOptions(
                "{'weight':5,'max_slots':4,'max_group_size':3,'merge_method':'squash','target_command':'targets',"
                        + "'build_command':'make','build_timeout_ms':9000,'low_priority_authors':['bot'],'max_pending_per_author':6,'pass_reuse':'off'}");
        admin.getQueues().updateQueue("release/1", new UpdateQueueRequest(expectedOptions, null));
        // With a pending change, an update that ended the squashing would be refused.
        admin.forQueue("release/1").submitChange(createRequest("r", "x"));

        // The pattern already has this weight and no limit of slots.
        admin.getQueues()
                .updateQueue("release", new UpdateQueueRequest(parseOptions("{'weight':1}"), List.of("max_slots")));

        assertThat(admin.getQueues()
                        .listQueues("release/1", null)
                        .queues()
                        .get(0)
                        .options())
                .isEqualTo(expectedOptions.applyUpdate(parseOptions("{'weight':1}"), List.of("max_slots")));
    }

    @Test
    void patternCoversItsQueuesAndAcceptsNoChange() {
        addPatternWithChild();
        QueueClient release = admin.forQueue("release");
        admin.forQueue("release/1").submitChange(createRequest("r", "x"));

        assertThatThrownBy(() -> release.submitChange(createRequest("p", "x")))
                .hasMessageContaining("has the pattern release/*");
        assertThat(release.getControls().pauseLanding("freeze").pendingCount()).isEqualTo(1);
        assertThat(listPausedQueues()).containsExactly("release", "release/1");
        all.getControls().pauseLanding("incident");
        assertThat(listPausedQueues()).containsExactly("default", "release", "release/1", "tools");
        all.getControls().resumeLanding();
        assertThat(listPausedQueues()).containsExactly("release", "release/1");
        release.getControls().resumeLanding();
        assertThat(listPausedQueues()).isEmpty();
    }

    @Test
    void resumptionOfAllQueuesRestoresThePauseOfASingleQueue() {
        QueueSummary.Pause ownPause =
                tools.getControls().pauseLandingExceptUrgent("freeze").landingPause();
        all.getControls().pauseLanding("incident");
        assertThat(tools.getQueueSummary().landingPause().reason()).isEqualTo("incident");
        long cursor = admin.getQueueSummary().eventCursor();

        all.getControls().resumeLanding();

        assertThat(listPausedQueues()).containsExactly("tools");
        assertThat(tools.getQueueSummary().landingPause()).isEqualTo(ownPause);
        assertThat(tools.getEvents(cursor, 10, Duration.ZERO).events())
                .extracting(LogEntry::event)
                .endsWith(new LogEvent.LandingPaused("freeze", "admin", true, null));
    }

    @Test
    void pauseOfASingleQueueDuringThatOfAllQueuesNeitherWeakensNorEndsWithIt() {
        all.getControls().pauseLanding("incident");

        assertThat(tools.getControls()
                        .pauseLandingExceptUrgent("freeze")
                        .landingPause()
                        .allowUrgent())
                .isFalse();
        all.getControls().resumeLanding();

        assertThat(listPausedQueues()).containsExactly("tools");
    }

    @Test
    void resumptionOfAllQueuesEndsThePauseOfARestore() {
        server.service.applyCommand(new Control.PauseLanding("restored", RestoredQueue.ACTOR));

        all.getControls().resumeLanding();

        assertThat(listPausedQueues()).isEmpty();
    }

    @Test
    void longPollOutlastsEventsOfOtherQueues() {
        long cursor = admin.getQueueSummary().eventCursor();
        CompletableFuture<EventPage> poll = CompletableFuture.supplyAsync(
                () -> tools.getEvents(cursor, 10, Duration.ofMillis(ApiLimits.MAX_WAIT_MS)));
        server.awaitLongPolls(1);
        admin.submitChange(createRequest("d", "x"));
        tools.submitChange(createRequest("t", "x"));

        assertThat(poll.join().events())
                .extracting(entry -> entry.event().findChangeId())
                .containsExactly("t");
        assertThat(poll.join().getCursor(0)).isEqualTo(cursor + 2);
        assertThat(admin.getEvents(cursor, 10, Duration.ZERO).events())
                .extracting(entry -> entry.event().findChangeId())
                .containsExactly("d");
        assertThat(all.getEvents(cursor, 10, Duration.ZERO).events())
                .extracting(LogEntry::queue)
                .containsExactly("default", "tools");
    }

    @Test
    void patternWithoutBranchesRecordsChecksForItsRepository() {
        admin.getQueues().addQueue(createAddition("release", "release/*", "{}"));

        admin.forQueue("release").recordCiChecks(new RequiredCiChecks(5, List.of("linux")));

        assertThatThrownBy(() -> tools.recordCiChecks(new RequiredCiChecks(4, List.of("macos"))))
                .hasMessageContaining("[linux] at ci_revision 5");
    }

    private List<String> listPausedQueues() {
        return admin.getQueues().listQueues().queues().stream()
                .filter(queue -> queue.conditions().contains(QueueDetail.Condition.PAUSED))
                .map(QueueDetail::name)
                .toList();
    }

    private void addPatternWithChild() {
        admin.getQueues().addQueue(createAddition("release", "release/*", "{}"));
        QueueSettings child = QueueSettings.INITIAL
                .withMainline(ServerFixture.TOOLS_URL, "release/1")
                .withOrigin(false, new QueueName("release"));
        server.service.applyCommand(new Control.SetQueue(new QueueName("release/1"), child, "leader"));
    }

    private static AddQueueRequest createAddition(String name, String branch, String options) {
        return new AddQueueRequest(name, ServerFixture.TOOLS_URL, branch, parseOptions(options));
    }

    static QueueOptions parseOptions(String json) {
        try {
            return ApiJson.MAPPER.readValue(json.replace('\'', '"'), QueueOptions.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void priorityComesFromRequestOrRuleOnAuthor() {
        admin.getQueues()
                .updateQueue(
                        "tools", new UpdateQueueRequest(parseOptions("{'low_priority_authors':['*[BOT]']}"), null));
        tools.submitChange(createAuthoredRequest("rule", "renovate[bot] <r@127.0.0.1>", null));
        tools.submitChange(createAuthoredRequest("request", "li", ChangePriority.LOW));
        tools.submitChange(createAuthoredRequest("normal", "bot", null));
        admin.submitChange(createAuthoredRequest("other", "renovate[bot]", null));

        assertThat(all.listChanges(ChangeFilter.ALL, null, 10).changes())
                .filteredOn(change -> change.priority() == ChangePriority.LOW)
                .extracting(ChangeSummary::id)
                .containsExactlyInAnyOrder("rule", "request");
        assertThat(admin.cancelChange("rule").priority()).isEqualTo(ChangePriority.LOW);
    }

    @Test
    void limitRefusesOnlyNewChangesOfOneAuthor() {
        admin.getQueues()
                .updateQueue("tools", new UpdateQueueRequest(parseOptions("{'max_pending_per_author':2}"), null));

        assertThat(tools.submitChanges(Stream.of("a", "b", "c", "a")
                                .map(id -> createAuthoredRequest(id, "bot", null))
                                .toList())
                        .results())
                .extracting(result -> result.error() == null)
                .containsExactly(true, true, false, true);
        assertThatThrownBy(() -> tools.submitChange(createAuthoredRequest("c", "bot", null)))
                .hasMessageContaining("allows 2 pending changes per author");
        tools.submitChange(createAuthoredRequest("d", "li", null));
        admin.cancelChange("a");
        assertThat(tools.submitChange(createAuthoredRequest("c", "bot", null)).id())
                .isEqualTo("c");
    }

    private static SubmitRequest createAuthoredRequest(String id, String author, @Nullable ChangePriority priority) {
        return new SubmitRequest(id, author, null, List.of("x"), 0, null, SimulationSpec.of(1, 0, List.of()), priority);
    }
}
