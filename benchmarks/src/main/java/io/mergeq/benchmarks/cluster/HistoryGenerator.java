package io.mergeq.benchmarks.cluster;

import com.google.common.base.Verify;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Gives a queue a long history, in which a few authors and targets are far busier than the rest. */
final class HistoryGenerator {
    static final int PENDING_CHANGE_COUNT = 10_000;

    private static final int RUNNING_BUILD_COUNT = 8_000;
    private static final int AUTHOR_COUNT = 4_000;
    private static final int TARGET_COUNT = 200_000;
    private static final int TARGETS_PER_CHANGE = 5;
    private static final SessionId SESSION = new SessionId("session-1");

    private final SplittableRandom random = new SplittableRandom(1);

    /** Scatters ids over the key space, as commit hashes would be. */
    static ChangeId createId(int sequence) {
        return new ChangeId(Long.toHexString(new SplittableRandom(sequence).nextLong()));
    }

    String drawAuthor() {
        return drawSkewedName("u", AUTHOR_COUNT);
    }

    String drawTarget() {
        return drawSkewedName("t", TARGET_COUNT);
    }

    void fillStore(QueueStore store, int finalCount) {
        applyCommand(store, new Command.InitializeQueue(RUNNING_BUILD_COUNT));
        applyCommand(store, new Command.OpenSession(SESSION, "worker-1", RUNNING_BUILD_COUNT));
        for (int sequence = 0; sequence < finalCount + PENDING_CHANGE_COUNT; sequence++) {
            applyCommand(store, createSubmission(sequence));
            if (sequence < finalCount + RUNNING_BUILD_COUNT) {
                applyCommand(store, new Command.FundBuild(createId(sequence), BuildKind.SPECULATIVE, List.of()));
            }
            if (sequence < finalCount) {
                applyCommand(
                        store,
                        new Command.FinishBuild(
                                new BuildId(sequence + 1L), SESSION, BuildReport.of(BuildResult.PASSED)));
            }
        }
    }

    private Command createSubmission(int sequence) {
        List<String> targets =
                Stream.generate(this::drawTarget).limit(TARGETS_PER_CHANGE).toList();
        ChangeSpec spec = new ChangeSpec(createId(sequence), drawAuthor(), "Change " + sequence, targets, 100, null);
        Payload payload = new Payload("simulation/1", "{\"duration_s\":" + random.nextInt(720, 1500) + "}", List.of());
        byte[] digest = new byte[32];
        random.nextBytes(digest);
        return new Command.SubmitChange(
                new Submission(spec, payload, "submitter", HexFormat.of().formatHex(digest)));
    }

    private String drawSkewedName(String prefix, int nameCount) {
        return prefix + (int) (Math.pow(random.nextDouble(), 2) * nameCount);
    }

    private static void applyCommand(QueueStore store, Command command) {
        store.applyEntry(
                new CommandBatch(store.getView().getTimeMs() + 100, List.of(command)),
                transition -> Verify.verify(transition.rejection() == null, "%s was rejected", command));
    }
}
