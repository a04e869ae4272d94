package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueueIndexTest {
    private static final QueueName TOOLS = new QueueName("tools");
    private static final Command ADD_TOOLS =
            new Control.SetQueue(TOOLS, QueueSettings.INITIAL.withMainline("", "tools"), "admin");

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void listsEachQueueByItself(StoreBackend backend) throws Exception {
        try (QueueStore store = openStore(backend)) {
            addChanges(store, QueueName.DEFAULT, "梧:桐", "d0");
            addChanges(store, TOOLS, "bot", "t0", "t1");
            addChanges(store, QueueName.DEFAULT, "bot", "d1");
            addChanges(store, TOOLS, "2:li", "t2");
            HistoryReader history = store.getHistory();

            assertThat(listIds(history, ChangeFilter.ALL)).containsExactly("d1", "d0");
            assertThat(listIds(history, ChangeFilter.ALL.withQueue(TOOLS))).containsExactly("t2", "t1", "t0");
            assertThat(listIds(history, new ChangeFilter(FinalState.CANCELLED, "bot", TOOLS)))
                    .containsExactly("t1", "t0");
            assertThat(history.listAuthors()).containsExactlyInAnyOrder("梧:桐", "bot", "2:li");
            assertThat(history.getSummary(QueueName.DEFAULT, 1).id().value()).isEqualTo("d1");
            assertThat(history.getSummary(TOOLS, 2).id().value()).isEqualTo("t2");
            assertThat(new QueueHistory(history, TOOLS).getRecentOutcomes(2))
                    .extracting(outcome -> outcome.spec().id().value())
                    .containsExactly("t1", "t2");
        }
    }

    @ParameterizedTest
    @EnumSource
    void omitsChangesOfRemovedQueueWithSameName(StoreBackend backend) throws Exception {
        try (QueueStore store = openStore(backend)) {
            addChanges(store, TOOLS, "bot", "t0");
            applyCommands(store, new Control.RemoveQueue(TOOLS, "admin"), ADD_TOOLS);
            long addedSequence = store.getHistory().getLastEventSequence();
            addChanges(store, TOOLS, "bot", "t1");

            assertThat(listIds(store.getHistory(), ChangeFilter.ALL.withQueue(TOOLS)))
                    .containsExactly("t1");
            assertThat(store.getHistory().getQueueStart(TOOLS)).isEqualTo(new QueueStart(addedSequence, 1));
            QueueHistory history = new QueueHistory(store.getHistory(), TOOLS);
            assertThat(history.findRemovedQueue(history.findChange(new ChangeId("t0"))))
                    .isNotNull();
            assertThat(history.findRemovedQueue(history.findChange(new ChangeId("t1"))))
                    .isNull();
            assertThat(listIds(
                            store.getHistory(),
                            new ChangeFilter(
                                    null,
                                    null,
                                    TOOLS,
                                    history.listRemovedQueues().get(0))))
                    .containsExactly("t0");
            applyCommands(
                    store,
                    new Control.RemoveQueue(TOOLS, "admin"),
                    new Control.SetQueue(TOOLS, QueueSettings.INITIAL.withMainline("/other", ""), "admin"));
            assertThat(history.findChange(new ChangeId("t1"))).isNull();
        }
    }

    @ParameterizedTest
    @EnumSource
    void snapshotDiscardsRowsOfLaterEntries(StoreBackend backend) throws Exception {
        try (QueueStore store = openStore(backend)) {
            addChanges(store, TOOLS, "bot", "t0");
            PreparedSnapshot snapshot = store.prepareSnapshot();
            addChanges(store, TOOLS, "bot", "t1");
            addChanges(store, QueueName.DEFAULT, "bot", "d0");
            applyCommands(store, new Control.RemoveQueue(TOOLS, "admin"));
            assertThat(store.getHistory().listRemovedQueues()).hasSize(1);
            snapshot.writeTo(directory.resolve("snapshot"));
            store.loadSnapshot(directory.resolve("snapshot"));
            addChanges(store, QueueName.DEFAULT, "bot", "d1");
            addChanges(store, TOOLS, "bot", "t2");

            assertThat(listIds(store.getHistory(), ChangeFilter.ALL.withQueue(TOOLS)))
                    .containsExactly("t2", "t0");
            assertThat(store.getHistory().listLifetimes(TOOLS)).singleElement().matches(queue -> queue.end() == null);
            assertThat(store.getHistory().getSummary(TOOLS, 1).id().value()).isEqualTo("t2");
            assertThat(store.getHistory().getSummary(QueueName.DEFAULT, 0).id().value())
                    .isEqualTo("d1");
        }
    }

    private QueueStore openStore(StoreBackend backend) throws Exception {
        QueueStore store = backend.openStore(directory);
        applyCommands(
                store, new Command.InitializeQueue(1), new Command.RaiseRulesVersion(RulesVersion.LATEST), ADD_TOOLS);
        return store;
    }

    private static void addChanges(QueueStore store, QueueName queue, String author, String... ids) {
        for (String id : ids) {
            ChangeSpec spec = new ChangeSpec(new ChangeId(id), author, "", List.of("t"), 1, null);
            Submission submission = new Submission(spec, new Payload("simulation/1", "{}", List.of()), author, id);
            applyCommands(
                    store,
                    Command.InQueue.addressCommand(queue, new Command.SubmitChange(submission)),
                    Command.InQueue.addressCommand(queue, new Command.CancelChange(spec.id(), author, false)));
        }
    }

    private static void applyCommands(QueueStore store, Command... commands) {
        SampleLog.applyEntries(store, List.of(new CommandBatch(1, List.of(commands))));
    }

    private static List<String> listIds(HistoryReader history, ChangeFilter filter) {
        return history.listChanges(filter, null, 10).items().stream()
                .map(change -> change.id().value())
                .toList();
    }
}
