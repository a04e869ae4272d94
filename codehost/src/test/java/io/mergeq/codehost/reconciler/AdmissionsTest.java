package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.reconciler.Reconciler.Outcome;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.targets.AnalysisPriority;
import io.mergeq.git.targets.AnalysisTicket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pull request that qualifies, and waits for its target analysis. */
class AdmissionsTest {
    private static final String STATUS_PREFIX = "Not queued yet: waiting for the analysis of its targets since ";

    private final InMemoryCodeHost host = new InMemoryCodeHost();
    private final InMemoryQueue queue = new InMemoryQueue();
    private final InMemoryCodeHost.State pullRequest = new InMemoryCodeHost.State();
    private InMemoryQueues queues = new InMemoryQueues(host, queue);

    @BeforeEach
    void startAnalysis() {
        queue.analysis = new CompletableFuture<>();
        host.statesByNumber.put(1L, pullRequest);
        assertThat(reconcilePullRequest()).isEqualTo(Outcome.ANALYZING);
    }

    @Test
    void saysSoOnceAndIsQueuedWithTheTimeAtWhichItQualified() {
        assertThat(reconcilePullRequest()).isEqualTo(Outcome.ANALYZING);
        assertThat(pullRequest.status.description()).startsWith(STATUS_PREFIX);
        assertThat(host.writeCount).isOne();
        assertThat(queues.readyNumbers).isEmpty();

        queue.analysis.complete(null);

        assertThat(queues.readyNumbers).containsExactly(1L);
        assertThat(reconcilePullRequest()).isEqualTo(Outcome.QUEUED);
        assertThat(queue.entriesById).containsOnlyKeys(new ChangeId("pr-1-1"));
        assertThat(queue.attempts).hasSize(2).containsOnly(queue.attempts.get(0));
    }

    @Test
    void newLeaderTakesThatTimeFromTheStatus() {
        Instant qualifiedAt = Instant.now().minusSeconds(600).truncatedTo(ChronoUnit.SECONDS);
        pullRequest.status = new CommitStatus(CommitStatus.State.PENDING, STATUS_PREFIX + qualifiedAt, "");
        queues = new InMemoryQueues(host, queue);

        reconcilePullRequest();

        assertThat(queue.attempts.get(1).qualifiedAt()).isEqualTo(qualifiedAt);
    }

    @Test
    void removalOfTheLabelCancelsTheAnalysis() {
        pullRequest.labelEvent = null;

        assertThat(reconcilePullRequest()).isEqualTo(Outcome.FINISHED);
        assertThat(getFirstTicket().isCancelled()).isTrue();
        assertThat(pullRequest.status.state()).isEqualTo(CommitStatus.State.CANCELLED);
    }

    @Test
    void pushReplacesTheAnalysis() {
        pullRequest.headCommit = InMemoryCodeHost.createCommitId();

        assertThat(reconcilePullRequest()).isEqualTo(Outcome.ANALYZING);
        assertThat(getFirstTicket().isCancelled()).isTrue();
        assertThat(queue.attempts).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void onlyAnAdministratorsLabelMakesTheAnalysisUrgent() {
        pullRequest.urgentLabel = new PullRequest.UrgentLabel("2", "mei");
        reconcilePullRequest();
        assertThat(getFirstTicket().getPriority()).isEqualTo(AnalysisPriority.NORMAL);

        pullRequest.urgentLabel = new PullRequest.UrgentLabel("3", "root");
        reconcilePullRequest();
        assertThat(getFirstTicket().getPriority()).isEqualTo(AnalysisPriority.URGENT);
    }

    private AnalysisTicket getFirstTicket() {
        return queue.attempts.get(0).progress().getTicket();
    }

    private Outcome reconcilePullRequest() {
        return queues.reconcilePullRequest(1, host.readPullRequests(List.of(1L)).get(1L));
    }
}
