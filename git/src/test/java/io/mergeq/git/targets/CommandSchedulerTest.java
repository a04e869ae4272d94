package io.mergeq.git.targets;

import static io.mergeq.git.targets.AnalysisPriority.LANDING;
import static io.mergeq.git.targets.AnalysisPriority.LOW;
import static io.mergeq.git.targets.AnalysisPriority.NORMAL;
import static io.mergeq.git.targets.AnalysisPriority.URGENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.targets.CommandFixture.Analysis;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresSandbox
class CommandSchedulerTest {
    private final List<CommandFixture> fixtures = new ArrayList<>();

    @TempDir
    Path directory;

    private CommandScheduler scheduler = new CommandScheduler(1, Long.MAX_VALUE);

    @AfterEach
    void abortRuns() {
        fixtures.forEach(CommandFixture::close);
    }

    @Test
    void runsAsManyCommandsAsItHasSlots() throws IOException {
        scheduler = new CommandScheduler(2, Long.MAX_VALUE);
        CommandFixture queue = createQueue();
        queue.startAnalysis("blocked-1", NORMAL);
        queue.startAnalysis("blocked-2", NORMAL);
        Analysis third = queue.startAnalysis("third", NORMAL);
        queue.awaitRun("blocked-1");
        queue.awaitRun("blocked-2");
        assertThat(scheduler.getLoad().waitingCount()).isOne();

        queue.releaseRun("blocked-2");

        assertThat(queue.awaitImpact(third).targets()).containsExactly("app");
    }

    @Test
    void memoryLimitsRunsButOneAlwaysStarts() throws IOException {
        scheduler = new CommandScheduler(8, -1);
        CommandFixture queue = createQueue();
        queue.startAnalysis("blocked", NORMAL);
        queue.startAnalysis("second", NORMAL);

        queue.awaitRun("blocked");
        assertThat(scheduler.getLoad().waitingCount()).isOne();
    }

    @Test
    void commandWithSharedFilesAndWithoutInputsRunsAlone() throws IOException {
        scheduler = new CommandScheduler(8, Long.MAX_VALUE);
        CommandFixture queue =
                createQueue(CommandFixture.GRAPH.replaceFirst("\"inputs\".*", ""), Duration.ofMinutes(10));
        queue.startAnalysis("blocked", NORMAL);
        queue.startAnalysis("urgent", URGENT);

        queue.awaitRun("blocked");
        assertThat(scheduler.getLoad().waitingCount()).isOne();
    }

    @Test
    void urgentRunTakesTheReservedSlotAndOthersStartByPriority() throws IOException {
        CommandFixture queue = createQueue();
        queue.startAnalysis("blocked", NORMAL);
        queue.awaitRun("blocked");
        Analysis low = queue.startAnalysis("low", LOW);
        queue.startAnalysis("first", NORMAL);
        queue.startAnalysis("cancelled", NORMAL).ticket().cancel();
        Analysis raised = queue.startAnalysis("raised", NORMAL);
        queue.startAnalysis("second", NORMAL);
        queue.startAnalysis("blocked-urgent", URGENT);
        queue.awaitRun("blocked-urgent");
        Analysis landing = queue.startAnalysis("landing", LANDING);
        raised.ticket().setPriority(URGENT);

        queue.releaseRun("blocked-urgent");
        queue.awaitImpact(landing);
        queue.releaseRun("blocked");
        queue.awaitImpact(low);

        assertThat(queue.listRuns())
                .containsExactly("main", "blocked", "blocked-urgent", "raised", "landing", "first", "second", "low");
    }

    @Test
    void repositoryDoesNotWaitForTheBacklogOfAnother() throws IOException {
        CommandFixture busy = createQueue();
        CommandFixture other = createQueue();
        busy.startAnalysis("blocked-1", NORMAL);
        busy.startAnalysis("blocked-2", NORMAL);
        Analysis later = other.startAnalysis("later", LOW);

        busy.releaseRun("blocked-1");

        assertThat(other.awaitImpact(later).targets()).containsExactly("app");
    }

    @Test
    void waitBeyondTheTimeoutDoesNotAffectAllTargets() throws IOException {
        Duration timeout = Duration.ofSeconds(30);
        CommandFixture busy = createQueue();
        CommandFixture queue = createQueue(CommandFixture.GRAPH, timeout);
        busy.startAnalysis("blocked", NORMAL);
        Analysis waiting = queue.startAnalysis("waiting", NORMAL);
        await().during(timeout.plusSeconds(1))
                .atMost(CommandFixture.WAIT_TIMEOUT)
                .until(() -> !waiting.ticket().getReadiness().isDone());

        busy.releaseRun("blocked");

        assertThat(queue.awaitImpact(waiting).targets()).containsExactly("app");
    }

    @Test
    void closingThrowsInsteadOfAffectingAllTargets() throws IOException {
        CommandFixture queue = createQueue();
        List<Analysis> analyses =
                List.of(queue.startAnalysis("blocked", NORMAL), queue.startAnalysis("waiting", NORMAL));
        queue.awaitRun("blocked");

        queue.close();

        for (Analysis analysis : analyses) {
            assertThat(analysis.ticket().getReadiness()).isDone();
            assertThatThrownBy(() -> queue.analyzer.tryAnalyzeDiff(
                            analysis.oldCommit(), analysis.newCommit(), analysis.ticket()))
                    .isInstanceOf(GitException.class);
        }
    }

    @Test
    void peerRunsATreeThatOnlyTheSenderHas() throws IOException {
        CommandFixture queue = createQueue();
        queue.startAnalysis("blocked", NORMAL);
        String tip = queue.mirror.fetchMainline();
        String graph = CommandFixture.GRAPH.replace("[\"lib\"]}", "[\"lib\"], \"dependencies\": [\"app\"]}");
        Analysis analysis =
                new Analysis(tip, queue.createCommit(tip, Map.of("app/graph.json", graph)), new AnalysisTicket(NORMAL));
        queue.remote.getRemoteGit().runCommand("branch", "-D", "branch-1");
        queue.remote.getRemoteGit().runCommand("prune", "--expire=now");
        queue.analyzer.tryAnalyzeDiff(tip, analysis.newCommit(), analysis.ticket());
        Mirror peerMirror = Mirror.open(directory.resolve("peer/mirror"), queue.remote.getUrl());

        try (TargetAnalyzer peer = queue.createAnalyzer(peerMirror, new CommandScheduler(1, Long.MAX_VALUE))) {
            scheduler.offloadRuns(new DirectPeer(peer), 1);

            assertThat(queue.awaitImpact(analysis).targets()).containsExactly("app", "lib");
        }
    }

    @Test
    void runThatFailsOnAPeerIsRepeatedLocallyAndNotSentThereAgain() throws IOException {
        CommandFixture queue = createQueue();
        queue.startAnalysis("blocked", NORMAL);
        Analysis analysis = queue.startAnalysis("waiting", NORMAL);
        CommandFixture otherConfiguration = createQueueWithScheduler(new CommandScheduler(1, Long.MAX_VALUE));
        DirectPeer peer = new DirectPeer(otherConfiguration.analyzer);
        assertThat(scheduler.hasRunsForPeer(peer.getId())).isTrue();

        scheduler.offloadRuns(peer, 1);
        await().atMost(CommandFixture.WAIT_TIMEOUT)
                .until(() -> scheduler.getLoad().remoteCount() == 0);

        assertThat(scheduler.hasRunsForPeer(peer.getId())).isFalse();
        assertThat(otherConfiguration.listRuns()).isEmpty();
        queue.releaseRun("blocked");
        assertThat(queue.awaitImpact(analysis).targets()).containsExactly("app");
    }

    private record DirectPeer(TargetAnalyzer analyzer) implements CommandPeer {
        @Override
        public String getId() {
            return "peer";
        }

        @Override
        public String runCommand(Request request, Duration timeout) throws IOException {
            try {
                return analyzer.runForPeer(request, new AnalysisTicket(NORMAL)).join();
            } catch (CompletionException e) {
                throw new IOException(e);
            }
        }
    }

    private CommandFixture createQueue() throws IOException {
        return createQueue(CommandFixture.GRAPH, Duration.ofMinutes(10));
    }

    /** Returns a queue of another repository, whose mainline's graph is loaded and whose slot is free again. */
    private CommandFixture createQueue(String graph, Duration timeout) throws IOException {
        CommandFixture queue =
                new CommandFixture(directory.resolve("queue-" + fixtures.size()), scheduler, graph, timeout);
        fixtures.add(queue);
        queue.loadMainline();
        await().atMost(CommandFixture.WAIT_TIMEOUT)
                .until(() -> scheduler.getLoad().localCount() == 0);
        return queue;
    }

    private CommandFixture createQueueWithScheduler(CommandScheduler ownScheduler) throws IOException {
        CommandFixture queue = new CommandFixture(directory.resolve("queue-" + fixtures.size()), ownScheduler);
        fixtures.add(queue);
        return queue;
    }
}
