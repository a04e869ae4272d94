package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.protocol.storage.CommandBatch;
import io.mergeq.protocol.storage.StoredFormatException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueueStoreRecoveryTest {
    private static final List<CommandBatch> ENTRIES = SampleLog.createEntries(3);

    @TempDir
    Path directory;

    /** Each snapshot is written after the whole log is applied, so its checkpoint holds rows that replay must not see. */
    @ParameterizedTest
    @EnumSource
    void replayFromAnySnapshotReproducesTheState(StoreBackend backend) throws Exception {
        for (int entryCount = 0; entryCount <= ENTRIES.size(); entryCount++) {
            Path snapshotDirectory = directory.resolve("snapshot" + entryCount);
            List<CommandBatch> suffix = ENTRIES.subList(entryCount, ENTRIES.size());
            HistoryContent expectedAtSnapshot;
            HistoryContent expectedAtEnd;
            List<Transition> expectedTransitions;
            try (QueueStore store = backend.openStore(directory, 12)) {
                SampleLog.applyEntries(store, ENTRIES.subList(0, entryCount));
                PreparedSnapshot snapshot = store.prepareSnapshot();
                expectedAtSnapshot = HistoryContent.readContent(store);
                expectedTransitions = SampleLog.applyEntries(store, suffix);
                snapshot.writeTo(snapshotDirectory);
                expectedAtEnd = HistoryContent.readContent(store);
            }
            try (QueueStore store = backend.openStore(directory, 12)) {
                assertThat(store.findSubmission(SampleLog.createId(0))).isNull();
                store.loadSnapshot(snapshotDirectory);
                StorageFiles.deleteDirectory(snapshotDirectory);
                assertThat(HistoryContent.readContent(store)).isEqualTo(expectedAtSnapshot);
                assertThat(SampleLog.applyEntries(store, suffix)).isEqualTo(expectedTransitions);
                assertThat(HistoryContent.readContent(store)).isEqualTo(expectedAtEnd);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void replayOfAnEpochGivesTheSameCursors(StoreBackend backend) throws Exception {
        List<CommandBatch> suffix = List.of(new CommandBatch(1_000_000, List.of(new Command.StartEpoch(7, 1_000))));
        try (QueueStore store = backend.openStore(directory)) {
            SampleLog.applyEntries(store, ENTRIES);
            PreparedSnapshot snapshot = store.prepareSnapshot();
            SampleLog.applyEntries(store, suffix);
            long expectedCursor = store.getHistory().getEventCursors().toCursor(1);
            snapshot.writeTo(directory.resolve("before"));
            store.prepareSnapshot().writeTo(directory.resolve("after"));

            store.loadSnapshot(directory.resolve("before"));
            assertThat(store.getHistory().getEventCursors().toCursor(1))
                    .isEqualTo(1)
                    .isLessThan(expectedCursor);
            SampleLog.applyEntries(store, suffix);
            assertThat(store.getHistory().getEventCursors().toCursor(1)).isEqualTo(expectedCursor);

            store.loadSnapshot(directory.resolve("after"));
            assertThat(SampleLog.applyEntries(store, suffix).get(0).events()).isEmpty();
            assertThat(store.getHistory().getEventCursors().toCursor(1)).isEqualTo(expectedCursor);
        }
    }

    @ParameterizedTest
    @EnumSource
    void cursorsOfUncommittedEntriesExpireWithTheirEpoch(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory)) {
            SampleLog.applyEntries(store, ENTRIES);
            long committedCursor = store.getHistory().getLastEventSequence();
            SampleLog.applyEntries(
                    store,
                    List.of(
                            new CommandBatch(999_000, List.of(new Control.SetBudget(77, "admin"))),
                            new CommandBatch(1_000_000, List.of(new Command.StartEpoch(7, 1_000, 998_000L)))));
            store.prepareSnapshot().writeTo(directory.resolve("snapshot"));
            store.loadSnapshot(directory.resolve("snapshot"));

            EventCursors cursors = store.getHistory().getEventCursors();
            assertThat(cursors.toSequence(committedCursor)).isEqualTo(committedCursor);
            assertThatThrownBy(() -> cursors.toSequence(committedCursor + 1))
                    .isInstanceOf(CursorExpiredException.class);
        }
    }

    @ParameterizedTest
    @EnumSource
    void snapshotCanBeLoadedRepeatedlyOverNewerState(StoreBackend backend) throws Exception {
        try (QueueStore store = backend.openStore(directory)) {
            SampleLog.applyEntries(store, ENTRIES.subList(0, 7));
            store.prepareSnapshot().writeTo(directory.resolve("older"));
            List<CommandBatch> suffix = ENTRIES.subList(7, ENTRIES.size());
            List<Transition> expected = SampleLog.applyEntries(store, suffix);
            for (int attempt = 0; attempt < 2; attempt++) {
                store.prepareSnapshot().writeTo(directory.resolve("newer" + attempt));
                store.loadSnapshot(directory.resolve("older"));
                assertThat(SampleLog.applyEntries(store, suffix)).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void corruptOrMissingFileIsNamedInTheError(StoreBackend backend) throws Exception {
        Path snapshotDirectory = directory.resolve("snapshot");
        try (QueueStore store = backend.openStore(directory)) {
            SampleLog.applyEntries(store, ENTRIES);
            store.prepareSnapshot().writeTo(snapshotDirectory);
        }
        for (Path file : StorageFiles.listFiles(snapshotDirectory)) {
            byte[] original = Files.readAllBytes(file);
            if (original.length > 0) {
                byte[] flipped = original.clone();
                flipped[Math.min(10, original.length - 1)] ^= 1;
                for (byte[] corrupt : List.of(flipped, Arrays.copyOf(original, original.length - 1))) {
                    Files.write(file, corrupt);
                    assertLoadOrReadFails(backend, file);
                }
            }
            Files.delete(file);
            assertLoadOrReadFails(backend, file);
            Files.write(file, original);
        }
    }

    @Test
    void secondOpenFailsAndLeavesTheFirstStoreIntact() throws Exception {
        try (QueueStore store = StoreBackend.ROCKS_DB.openStore(directory)) {
            SampleLog.applyEntries(store, ENTRIES);
            assertThatThrownBy(() -> StoreBackend.ROCKS_DB.openStore(directory))
                    .isInstanceOf(OverlappingFileLockException.class);
            store.prepareSnapshot().writeTo(directory.resolve("snapshot"));
            store.loadSnapshot(directory.resolve("snapshot"));
            assertThat(HistoryContent.readContent(store).changes()).hasSize(3);
        }
    }

    @Test
    void writeFailureStopsTheStore() {
        AtomicBoolean diskFull = new AtomicBoolean();
        try (QueueStore store = new QueueStore(createFailingStore(diskFull), 100)) {
            SampleLog.applyEntries(store, ENTRIES.subList(0, 4));
            diskFull.set(true);
            assertThatThrownBy(() -> SampleLog.applyEntries(store, ENTRIES.subList(4, 5)))
                    .hasMessage("no space left on device");
            diskFull.set(false);

            assertThatThrownBy(() -> SampleLog.applyEntries(store, ENTRIES.subList(5, 6)))
                    .hasMessageContainingAll("has stopped", "no space left on device");
            assertThatThrownBy(store::prepareSnapshot).isInstanceOf(StorageException.class);
            assertThatThrownBy(store::getView).isInstanceOf(StorageException.class);
        }
    }

    @Test
    void delayedWriteFailureStopsTheStoreAndFailsItsSnapshots() {
        AtomicBoolean diskFull = new AtomicBoolean(true);
        try (QueueStore store = new QueueStore(createFailingStore(diskFull), 100, 4_096)) {
            SampleLog.applyEntries(store, ENTRIES.subList(0, 4));
            PreparedSnapshot snapshot = store.prepareSnapshot();
            assertThatThrownBy(() -> snapshot.writeTo(directory.resolve("first")))
                    .hasMessage("no space left on device");
            diskFull.set(false);

            assertThatThrownBy(() -> snapshot.writeTo(directory.resolve("second")))
                    .hasMessage("no space left on device");
            assertThatThrownBy(() -> SampleLog.applyEntries(store, ENTRIES.subList(4, 5)))
                    .hasMessage("no space left on device");
            assertThatThrownBy(store::getView).isInstanceOf(StorageException.class);
        }
    }

    @Test
    void bufferedHistoryEqualsUnbufferedHistoryAfterEveryEntry() throws CursorExpiredException {
        try (QueueStore buffered = new QueueStore(new InMemoryKeyValueStore(), 100, 64);
                QueueStore unbuffered = new QueueStore(new InMemoryKeyValueStore(), 100)) {
            for (CommandBatch entry : SampleLog.createEntries(100)) {
                long cursor = buffered.getHistory().getLastEventSequence();
                assertThat(SampleLog.applyEntries(buffered, List.of(entry)))
                        .isEqualTo(SampleLog.applyEntries(unbuffered, List.of(entry)));

                assertThat(buffered.getHistory().readEvents(cursor, 100))
                        .isEqualTo(unbuffered.getHistory().readEvents(cursor, 100));
                assertThat(HistoryContent.readContent(buffered)).isEqualTo(HistoryContent.readContent(unbuffered));
            }
        }
    }

    private KeyValueStore createFailingStore(AtomicBoolean diskFull) {
        KeyValueStore delegate = new InMemoryKeyValueStore();
        return (KeyValueStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyValueStore.class}, (proxy, method, arguments) -> {
                    if (diskFull.get() && method.getName().equals("putRows")) {
                        throw new StorageException("no space left on device");
                    }
                    return method.invoke(delegate, arguments);
                });
    }

    private void assertLoadOrReadFails(StoreBackend backend, Path file) throws IOException {
        try (QueueStore store = backend.openStore(directory)) {
            assertThatThrownBy(() -> {
                        store.loadSnapshot(file.getParent());
                        HistoryContent.readContent(store);
                    })
                    .isInstanceOfAny(StorageException.class, StoredFormatException.class)
                    .hasMessageContaining(file.getFileName().toString());
        }
    }
}
