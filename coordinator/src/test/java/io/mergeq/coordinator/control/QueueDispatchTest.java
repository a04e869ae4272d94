package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.Labels;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SessionId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueueDispatchTest {
    private static final QueueName TOOLS = new QueueName("tools");

    private final VirtualCluster cluster = new VirtualCluster(1);

    @BeforeEach
    void addQueues() {
        for (String name : List.of("tools", "docs")) {
            executeCommand(new Control.SetQueue(
                    new QueueName(name), new QueueSettings("/git/" + name + ".git", "main", 1, 10, 1), "admin"));
        }
    }

    @Test
    void requestNamesItsQueueAndTheRepositoriesThatItMustNotRead() {
        VirtualWorker worker = cluster.addWorker("new", 1);
        submitChange();

        assertThat(worker.lastRequest.source().queue()).isEqualTo(TOOLS);
        assertThat(worker.lastRequest.source().repository()).isEqualTo("/git/tools.git");
        assertThat(worker.lastRequest.source().access().forbiddenRepositories())
                .contains("git/docs", BuildSource.Access.OWN_REPOSITORY)
                .doesNotContain("git/tools");
        assertThat(worker.lastRequest.source().access().readableRepositories()).containsExactly("git/tools");
        assertThat(worker.lastRequest.source().access().primaryPath()).isEqualTo("/git/tools.git");
        assertThat(countLandedChanges()).isEqualTo(1);
    }

    @Test
    void workerOfAnEarlierReleaseGetsOnlyTheDefaultQueue() {
        VirtualWorker worker = cluster.addWorker("old", 2);
        worker.lacksQueueSupport = true;
        submitChange();
        assertThat(worker.lastRequest).isNull();

        cluster.submitChange("own", "t", 1);
        cluster.loop.advanceTime(5_000);
        assertThat(cluster.getLandedCount()).isEqualTo(1);

        cluster.addWorker("new", 1);
        cluster.loop.advanceTime(5_000);
        assertThat(countLandedChanges()).isEqualTo(1);
    }

    /** That is the case of a CI job, whose release is unknown until it connects. */
    @Test
    void runThatWasFundedBeforeTheLimitsWereKnownIsReleased() {
        executeCommand(new Command.OpenSession(new SessionId("old/1"), "old", 1, 60_000, Labels.DEFAULT));
        submitChange();
        assertThat(cluster.getLedger().getCluster().countChargedSlots()).isEqualTo(1);

        VirtualWorker worker = cluster.addWorker("old", 1);
        worker.lacksQueueSupport = true;
        cluster.loop.advanceTime(3_000);

        assertThat(worker.lastRequest).isNull();
        assertThat(cluster.getLedger().getCluster().countChargedSlots()).isZero();
    }

    private void submitChange() {
        executeCommand(Command.InQueue.addressCommand(TOOLS, VirtualCluster.createSubmission("change", "t", 1)));
        cluster.loop.advanceTime(5_000);
    }

    private long countLandedChanges() {
        return cluster.stores.get("c").getView().getCluster().findQueue(TOOLS).getFinalCount(FinalState.LANDED);
    }

    private void executeCommand(Command command) {
        CompletableFuture<Optional<Rejection>> result = cluster.getService("c").executeCommand(command);
        cluster.loop.advanceTime(100);
        assertThat(result).isCompletedWithValue(Optional.empty());
    }
}
