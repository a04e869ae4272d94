package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.protocol.storage.CommandBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HistoryReaderTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void pagesFinalChangesNewestFirstWithFilters(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory)) {
            HistoryReader history = store.getHistory();
            assertThat(listPages(history, ChangeFilter.ALL)).containsExactly("");
            SampleLog.applyEntries(store, SampleLog.createEntries(8));

            assertThat(listPages(history, ChangeFilter.ALL)).containsExactly("c7 c6", "c5 c4", "c3 c2", "c1 c0");
            assertThat(listPages(history, new ChangeFilter(FinalState.FAILED, null)))
                    .containsExactly("c7 c4", "c1");
            assertThat(listPages(history, new ChangeFilter(null, "li"))).containsExactly("c6 c4", "c2 c0");
            assertThat(listPages(history, new ChangeFilter(FinalState.LANDED, "li")))
                    .containsExactly("c6 c0");
            assertThat(listPages(history, new ChangeFilter(null, "l"))).containsExactly("");
            assertThat(history.listChanges(ChangeFilter.ALL, -1L, 2).items()).isEmpty();
            assertThatThrownBy(() -> history.listChanges(ChangeFilter.ALL, null, 0))
                    .hasMessage("limit must be at least 1, got 0");
        }
    }

    @ParameterizedTest
    @EnumSource
    void findsFinalChangesAndRecentOutcomes(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory)) {
            SampleLog.applyEntries(store, SampleLog.createEntries(5));
            HistoryReader history = store.getHistory();

            assertThat(history.findChange(SampleLog.createId(2)).outcome().verdict())
                    .isEqualTo(new Verdict.Cancelled("submitter"));
            assertThat(history.findChange(SampleLog.createId(5))).isNull();
            assertThat(history.getRecentOutcomes(2))
                    .extracting(ChangeOutcome::sequence)
                    .containsExactly(3L, 4L);
            assertThat(history.getRecentOutcomes(100)).hasSize(5);
        }
    }

    @ParameterizedTest
    @EnumSource
    void eventLogHoldsEveryEventWithoutGaps(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory)) {
            List<LoggedEvent> expected = new ArrayList<>();
            for (Transition transition : SampleLog.applyEntries(store, SampleLog.createEntries(40))) {
                transition
                        .events()
                        .forEach(event -> expected.add(
                                new LoggedEvent(expected.size() + 1L, transition.timeMs(), QueueName.DEFAULT, event)));
            }
            HistoryReader history = store.getHistory();
            List<LoggedEvent> actual = new ArrayList<>();
            for (long cursor = 0; cursor < history.getLastEventSequence(); cursor += 7) {
                actual.addAll(history.readEvents(cursor, 7));
            }

            assertThat(actual).isEqualTo(expected);
            assertThat(history.readEvents(expected.size(), 7)).isEmpty();
            assertThat(history.readEvents(Long.MAX_VALUE, 7)).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void eventsExpireButControlEventsRemain(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory, 10)) {
            SampleLog.applyEntries(store, SampleLog.createEntries(3));
            store.prepareSnapshot().writeTo(directory.resolve("snapshot"));
            HistoryReader history = store.getHistory();
            long oldestSequence = history.getLastEventSequence() - 9;

            assertThat(history.readEvents(oldestSequence - 1, 100)).hasSize(10);
            assertThatThrownBy(() -> history.readEvents(oldestSequence - 2, 100))
                    .isInstanceOf(CursorExpiredException.class)
                    .hasMessageEndingWith("has sequence " + oldestSequence);
            Page<LoggedEvent> newestPage = history.listControlEvents(null, 3);
            Page<LoggedEvent> oldestPage = history.listControlEvents(newestPage.nextCursor(), 3);
            assertThat(oldestPage.items())
                    .extracting(LoggedEvent::event)
                    .containsExactly(
                            new QueueEvent.ControlApplied(new Control.ResumeLanding("admin")),
                            new QueueEvent.ControlApplied(new Control.PauseLanding("release", "admin", false)));
            assertThat(oldestPage.nextCursor()).isNull();
        }
    }

    @ParameterizedTest
    @EnumSource
    void listsTheEventsOfOneChangeUntilTheyExpire(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory, 10)) {
            SampleLog.applyEntries(store, SampleLog.createEntries(3));
            ChangeId id = SampleLog.createId(3);
            Control mark = new Control.SetChangeUrgent(id, true, "admin");
            Control clear = new Control.SetChangeUrgent(id, false, "admin");
            SampleLog.applyEntries(
                    store,
                    List.of(new CommandBatch(
                            100_000, List.of(new Command.RaiseRulesVersion(RulesVersion.LATEST), mark, clear))));
            HistoryReader history = store.getHistory();

            assertThat(history.listChangeEvents(id, 2))
                    .extracting(LoggedEvent::event)
                    .containsExactly(new QueueEvent.ControlApplied(clear), new QueueEvent.ControlApplied(mark));
            assertThat(history.listChangeEvents(new ChangeId("c"), 5)).isEmpty();

            for (int budget = 100; budget < 110; budget++) {
                SampleLog.applyEntries(
                        store, List.of(new CommandBatch(100_000, List.of(new Control.SetBudget(budget, "admin")))));
            }
            assertThat(history.listChangeEvents(id, 5)).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void concurrentReadsSeePrefixesDuringAppendsAndSnapshotLoads(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory)) {
            List<CommandBatch> entries = SampleLog.createEntries(200);
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (int index = 0; index < entries.size(); index++) {
                    SampleLog.applyEntries(store, entries.subList(index, index + 1));
                    if (index % 200 == 0) {
                        Path snapshotDirectory = directory.resolve("snapshot" + index);
                        store.prepareSnapshot().writeTo(snapshotDirectory);
                        store.loadSnapshot(snapshotDirectory);
                    }
                }
            });
            do {
                List<ChangeOutcome> outcomes = HistoryContent.readContent(store).outcomes();
                assertThat(outcomes)
                        .extracting(ChangeOutcome::sequence)
                        .isEqualTo(LongStream.range(0, outcomes.size()).boxed().toList());
            } while (!writer.isDone());
            writer.join();
        }
    }

    @ParameterizedTest
    @EnumSource
    void readAfterCloseFails(StoreBackend backend) throws Exception {
        QueueStore store = backend.openStore(directory);
        store.close();
        assertThatThrownBy(() -> store.getHistory().findChange(SampleLog.createId(0)))
                .hasMessage("the history store is closed");
    }

    private static List<String> listPages(HistoryReader history, ChangeFilter filter) {
        List<String> pages = new ArrayList<>();
        Long cursor = null;
        do {
            Page<FinalChangeSummary> page = history.listChanges(filter, cursor, 2);
            pages.add(page.items().stream().map(change -> change.id().value()).collect(Collectors.joining(" ")));
            cursor = page.nextCursor();
        } while (cursor != null);
        return pages;
    }
}
