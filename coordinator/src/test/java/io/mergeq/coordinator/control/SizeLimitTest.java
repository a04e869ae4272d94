package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ErrorCode;
import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitChangeProto;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.replication.ReplicatedLog;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SizeLimitTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final QueueService follower = cluster.getService("b");

    @Test
    void oversizedCommandIsRefusedWithoutFailingItsBatch() {
        var small = follower.executeCommand(createSubmission("small", createPaddedPayload(0)));
        var oversized = follower.executeCommand(
                createSubmission("oversized", createPaddedPayload(ReplicatedLog.MAX_ENTRY_BYTES)));
        cluster.loop.advanceTime(10);

        assertThat(small).isCompletedWithValue(Optional.empty());
        assertThatThrownBy(() -> oversized.getNow(null))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE);
    }

    @Test
    void commandsThatExceedTheEntryLimitTogetherGetSeparateEntries() {
        var first = follower.executeCommand(createSubmission("first", createPaddedPayload(400 << 10)));
        var second = follower.executeCommand(
                createSubmission("second", createPaddedPayload(ReplicatedLog.MAX_ENTRY_BYTES - (200 << 10))));
        cluster.loop.advanceTime(10);

        assertThat(first).isCompletedWithValue(Optional.empty());
        assertThat(second).isCompletedWithValue(Optional.empty());
    }

    @Test
    void changesLandWhenTheirPayloadsExceedTheMessageLimitTogether() {
        int changeCount = VirtualCluster.BUDGET;
        for (int index = 0; index < changeCount; index++) {
            var unused = follower.executeCommand(
                    createSubmission("c" + index, createPaddedPayload(ChannelFactory.MAX_MESSAGE_BYTES / changeCount)));
        }
        cluster.addWorker("worker", changeCount);
        cluster.loop.advanceTime(300_000);

        assertThat(cluster.getLandedCount()).isEqualTo(changeCount);
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
        assertThat(cluster.getFinalBuilds("c1")).hasSize(2);
    }

    @Test
    void buildAboveThePayloadLimitIsRepeatedOnceItsDependencyHasLanded() {
        var unused = follower.executeCommand(
                createSubmission("large", createPaddedPayload(BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES)));
        unused = follower.executeCommand(createSubmission("small", createPaddedPayload(0)));
        cluster.addWorker("worker", 2);
        cluster.loop.advanceTime(2_000);
        assertThat(cluster.getLedger().getChargedBuilds()).hasSize(2);
        assertThat(cluster.startedBuilds).hasSize(1);

        cluster.loop.advanceTime(60_000);

        assertThat(cluster.getLandedCount()).isEqualTo(2);
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
        assertThat(cluster.getFinalBuilds("small"))
                .extracting(BuildRecord::result)
                .containsOnly(BuildResult.CANCELLED, BuildResult.PASSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void buildRequestOmitsTheAnalysisOfGitChanges(boolean textPayload) {
        GitChange change = new GitChange("branch", "a".repeat(40), List.of("b".repeat(40)));
        var message = change.toProto()
                .setAnalysis(GitChangeProto.Analysis.newBuilder().setPin("pin"))
                .build();
        Payload expected = change.toPayload();
        String text = "a".repeat(40) + "\n" + "b".repeat(40) + "\nbranch\n" + """
                {"own_commits":[],"pin":"pin","graph_edit":{"edited_targets":[],"new_inputs":[],"unknown":false}}""";
        var unused = follower.executeCommand(createSubmission(
                "c1", textPayload ? new Payload("git/1", text, List.of()) : GitChange.createPayload(message)));
        VirtualWorker worker = cluster.addWorker("worker", 1);
        cluster.loop.advanceTime(1_000);

        assertThat(worker.lastRequest.head().payload()).isEqualTo(expected);
    }

    private static Payload createPaddedPayload(int paddingBytes) {
        Payload payload = SimulationPayloads.toPayload(SimulationSpec.of(5, 0, List.of()));
        return new Payload(payload.type(), payload.data() + " ".repeat(paddingBytes), List.of());
    }

    private static Command createSubmission(String id, Payload payload) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of("target"), 1, null);
        return new Command.SubmitChange(new Submission(spec, payload, "author", id));
    }
}
