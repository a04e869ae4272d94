package io.mergeq.coordinator.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.Submission;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BuildDispatcherTest {
    private static final SessionId SESSION = new SessionId("session");

    @Test
    void runWhoseStartThrowsIsPreemptedAndStopsNothingElse() {
        VirtualEventLoop loop = new VirtualEventLoop();
        QueueStore store = QueueStore.createInMemory();
        List<Command> proposed = new ArrayList<>();
        BuildDispatcher dispatcher = new BuildDispatcher(
                loop,
                store,
                command -> {
                    proposed.add(command);
                    return CompletableFuture.completedFuture(Optional.empty());
                },
                repository -> Optional.empty());
        dispatcher.attachStream(
                new WorkerMessage.Heartbeat(
                        SESSION, "worker", 1, false, 0, List.of(), List.of(), List.of(), SessionLimits.NONE, List.of()),
                message -> {
                    throw new IllegalStateException("injected failure");
                });
        ChangeSpec spec = new ChangeSpec(new ChangeId("a"), "author", "", List.of("target"), 1, null);
        List<Command> commands = List.of(
                new Command.InitializeQueue(1),
                new Command.OpenSession(SESSION, "worker", 1),
                new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", "a")),
                new Command.FundBuild(spec.id(), BuildKind.SPECULATIVE, List.of()));

        store.applyEntry(
                new CommandBatch(0, commands), transition -> transition.events().forEach(dispatcher::observeEvent));
        loop.advanceTime(60_000);

        assertThat(proposed).containsExactly(new Command.PreemptBuild(new BuildId(1)));
    }
}
