package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import io.mergeq.protocol.storage.EventCodec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredAssumptionsTest {
    private static final int CHANGE_COUNT = 5_000;

    @TempDir
    Path directory;

    @Test
    void buildOnThousandsOfDependenciesIsSmallAndListsThemAfterUpgradeAndRestart() throws Exception {
        List<ChangeId> expectedIds = new ArrayList<>();
        try (QueueStore store = QueueStore.openOnDisk(directory.resolve("first"))) {
            store.loadSnapshot(FormatCompatibilityTest.extractSnapshot(16, directory));
            store.getView().getPendingChanges().forEach(change -> expectedIds.add(change.getId()));
            assertThat(expectedIds).isNotEmpty();
            applyCommand(store, new Command.RaiseRulesVersion(RulesVersion.V2));
            applyCommand(store, new Command.OpenSession(new SessionId("new"), "new-worker", 100));
            applyCommand(store, new Control.SetBudget(100, "admin"));
            IntStream.range(0, CHANGE_COUNT).forEach(index -> expectedIds.add(submitChange(store, "new-" + index)));
            applyCommand(store, new Command.FundBuild(submitChange(store, "head"), BuildKind.SPECULATIVE, List.of()));
            store.prepareSnapshot().writeTo(directory.resolve("saved"));
        }

        try (QueueStore store = QueueStore.openOnDisk(directory.resolve("second"))) {
            store.loadSnapshot(directory.resolve("saved"));
            BuildSpec build = store.getView()
                    .findPendingChange(new ChangeId("head"))
                    .getRunningBuilds()
                    .get(0)
                    .getSpec();
            assertThat(EventCodec.encodeEvent(0, QueueName.DEFAULT, new QueueEvent.BuildFunded(build, List.of())))
                    .hasSizeLessThan(200);

            expectedIds.subList(0, 10).forEach(id -> applyCommand(store, new Command.CancelChange(id, "admin", true)));
            store.prepareSnapshot().writeTo(directory.resolve("after-cancellation"));
            store.loadSnapshot(directory.resolve("after-cancellation"));
            assertThat(build.assumesLanded().listIds(store.getHistory())).isEqualTo(expectedIds);
        }
    }

    private static ChangeId submitChange(QueueStore store, String id) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of(ChangeSpec.ALL_TARGETS), 1, null);
        applyCommand(
                store,
                new Command.SubmitChange(new Submission(spec, new Payload("test/1", "", List.of()), "author", id)));
        return spec.id();
    }

    private static void applyCommand(QueueStore store, Command command) {
        store.applyEntry(new CommandBatch(0, List.of(command)), transition -> {});
    }
}
