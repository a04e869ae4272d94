package io.mergeq.coordinator.storage;

import io.mergeq.core.BuildId;
import io.mergeq.core.BuildKind;
import io.mergeq.core.BuildReport;
import io.mergeq.core.BuildResult;
import io.mergeq.core.ChangeId;
import io.mergeq.core.ChangeSpec;
import io.mergeq.core.Command;
import io.mergeq.core.Payload;
import io.mergeq.core.SessionId;
import io.mergeq.core.Submission;
import io.mergeq.protocol.storage.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Measures a store with a long history. Arguments: an empty directory and the number of final changes. */
public final class HistoryBenchmark {
    private static final int PENDING_CHANGE_COUNT = 10_000;
    private static final int RUNNING_BUILD_COUNT = 8_000;
    private static final int CHANGES_PER_SNAPSHOT = 500_000;
    private static final int READ_COUNT = 2_000;
    private static final SessionId SESSION = new SessionId("session-1");

    private final SplittableRandom random = new SplittableRandom(1);
    private final Path storeDirectory;
    private final Path snapshotDirectory;
    private final int finalCount;

    private HistoryBenchmark(Path directory, int finalCount) {
        this.storeDirectory = directory.resolve("store");
        this.snapshotDirectory = directory.resolve("snapshot");
        this.finalCount = finalCount;
    }

    public static void main(String[] arguments) throws IOException {
        HistoryBenchmark benchmark = new HistoryBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        if (Files.exists(benchmark.snapshotDirectory)) {
            benchmark.measureRestartAndReads();
        } else {
            benchmark.writeHistory();
            System.out.println("Run the same command again to measure a restart and reads.");
        }
    }

    private void writeHistory() throws IOException {
        long startNs = System.nanoTime();
        try (QueueStore store = QueueStore.openOnDisk(storeDirectory)) {
            applyCommands(
                    store,
                    new Command.InitializeQueue(RUNNING_BUILD_COUNT),
                    new Command.OpenSession(SESSION, "worker-1", RUNNING_BUILD_COUNT));
            for (int index = 0; index < finalCount + PENDING_CHANGE_COUNT; index++) {
                applyCommands(store, createSubmission(index));
                if (index < finalCount + RUNNING_BUILD_COUNT) {
                    applyCommands(store, new Command.FundBuild(createId(index), BuildKind.SPECULATIVE, List.of()));
                }
                if (index < finalCount) {
                    applyCommands(
                            store,
                            new Command.FinishBuild(
                                    new BuildId(index + 1L), SESSION, BuildReport.of(BuildResult.PASSED)));
                }
                if ((index + 1) % CHANGES_PER_SNAPSHOT == 0) {
                    printDuration((index + 1) + " changes applied", startNs);
                    measureSnapshot(store);
                }
            }
            for (int repetition = 0; repetition < 3; repetition++) {
                measureSnapshot(store);
            }
        }
    }

    private void measureSnapshot(QueueStore store) throws IOException {
        StorageFiles.deleteDirectory(snapshotDirectory);
        long startNs = System.nanoTime();
        PreparedSnapshot snapshot = store.prepareSnapshot();
        printDuration("snapshot pause", startNs);
        snapshot.writeTo(snapshotDirectory);
        printDuration("snapshot total", startNs);
    }

    private void measureRestartAndReads() {
        long startNs = System.nanoTime();
        try (QueueStore store = QueueStore.openOnDisk(storeDirectory)) {
            store.loadSnapshot(snapshotDirectory);
            printDuration("open and load", startNs);
            HistoryReader history = store.getHistory();
            measureRead(
                    "find by id",
                    index -> requireTrue(
                            history.findChange(createId(index)).outcome().sequence() == index));
            measureRead(
                    "list 100",
                    index -> requireTrue(history.listChanges(ChangeFilter.ALL, index + 1L, 100)
                                    .items()
                                    .get(0)
                                    .sequence()
                            == index));
            measureRead("list 100 by author", index -> {
                String author = drawSkewedName("u", 4_000);
                requireTrue(history.listChanges(new ChangeFilter(null, author), (long) index, 100).items().stream()
                        .allMatch(change -> change.author().equals(author)));
            });
        }
    }

    private void measureRead(String name, IntConsumer read) {
        long[] durationsNs = new long[READ_COUNT];
        for (int index = 0; index < READ_COUNT; index++) {
            long startNs = System.nanoTime();
            read.accept(random.nextInt(finalCount));
            durationsNs[index] = System.nanoTime() - startNs;
        }
        Arrays.sort(durationsNs);
        System.out.printf(
                "%s: p50 %.2f ms, p99 %.2f ms%n",
                name, durationsNs[READ_COUNT / 2] / 1e6, durationsNs[READ_COUNT * 99 / 100] / 1e6);
    }

    private Command createSubmission(int index) {
        List<String> targets =
                Stream.generate(() -> drawSkewedName("t", 200_000)).limit(5).toList();
        ChangeSpec spec =
                new ChangeSpec(createId(index), drawSkewedName("u", 4_000), "Change " + index, targets, 100, null);
        Payload payload = new Payload("simulation/1", "{\"duration_s\":" + random.nextInt(720, 1500) + "}", List.of());
        byte[] digest = new byte[32];
        random.nextBytes(digest);
        return new Command.SubmitChange(
                new Submission(spec, payload, "submitter", HexFormat.of().formatHex(digest)));
    }

    private String drawSkewedName(String prefix, int nameCount) {
        return prefix + (int) (Math.pow(random.nextDouble(), 2) * nameCount);
    }

    /** Scatters ids over the key space, as commit hashes would be. */
    private static ChangeId createId(int index) {
        return new ChangeId(Long.toHexString(new SplittableRandom(index).nextLong()));
    }

    private static void applyCommands(QueueStore store, Command... commands) {
        store.applyEntry(
                new LogEntry(store.getView().getTimeMs() + 100, List.of(commands)),
                transition -> requireTrue(transition.rejection() == null));
    }

    private static void printDuration(String name, long startNs) {
        System.out.printf("%s: %.1f ms%n", name, (System.nanoTime() - startNs) / 1e6);
    }

    private static void requireTrue(boolean condition) {
        if (!condition) {
            throw new IllegalStateException("the store returned an unexpected result");
        }
    }
}
