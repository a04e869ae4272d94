package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HostPollerTest {
    private static final int PULL_REQUEST_COUNT = 100;
    private static final long SENTINEL = Long.MAX_VALUE;

    private final InMemoryCodeHost host = new InMemoryCodeHost();
    private final WorkQueue work = new WorkQueue(Integer.MAX_VALUE);
    private final TrackedPullRequests tracked = new TrackedPullRequests();
    private final Set<Long> queuedNumbers = new HashSet<>();
    private HostPoller poller = new HostPoller(host, work, tracked, queuedNumbers, Duration.ofSeconds(1));

    @BeforeEach
    void readEveryPullRequest() throws InterruptedException {
        poller.pollVersions();
        poller.sweepPullRequests(host::readSettingsVersion);
        for (long number = 1; number <= PULL_REQUEST_COUNT; number++) {
            host.statesByNumber.put(number, new InMemoryCodeHost.State());
            queuedNumbers.add(number);
        }
        assertThat(pollAndRead()).hasSize(PULL_REQUEST_COUNT);
    }

    @Test
    void pollsBackOffUntilAPullRequestIsLabelled() {
        host.statesByNumber.clear();
        Duration interval = Duration.ofMinutes(1);
        HostPoller idlePoller = new HostPoller(host, work, tracked, Set.of(), interval);
        idlePoller.pollVersions();
        assertThat(idlePoller.getIdlePollDelay()).isEqualTo(Duration.ofMinutes(2));

        host.statesByNumber.put(1L, new InMemoryCodeHost.State());
        idlePoller.pollVersions();
        assertThat(idlePoller.getIdlePollDelay()).isEqualTo(interval);
    }

    @Test
    void onlyAChangeThatWasNotReadCausesARead() throws InterruptedException {
        host.statesByNumber.get(1L).headCommit = InMemoryCodeHost.createCommitId();
        readPullRequest(1);
        host.statesByNumber.get(2L).headCommit = InMemoryCodeHost.createCommitId();
        assertThat(pollAndRead()).containsExactly(2L);
        assertThat(pollAndRead()).isEmpty();
    }

    @Test
    void waitingPullRequestIsReadOnceMoreForAChangeWithinTheSameSecond() throws InterruptedException {
        queuedNumbers.remove(3L);
        assertThat(pollAndRead()).containsExactly(3L);
        assertThat(pollAndRead()).isEmpty();
    }

    @Test
    void removalOfALabelThatNoListHeldCausesARead() throws InterruptedException {
        host.statesByNumber.put(200L, new InMemoryCodeHost.State());
        readPullRequest(200);
        host.statesByNumber.get(200L).labelEvent = null;
        assertThat(pollAndRead()).containsExactly(200L);
    }

    @Test
    void newLeaderReadsFewQueuedPullRequestsButEachThatLostItsLabel() throws InterruptedException {
        queuedNumbers.forEach(tracked::removeNumber);
        host.statesByNumber.get(50L).labelEvent = null;
        poller = new HostPoller(host, work, tracked, queuedNumbers, Duration.ofSeconds(1));

        assertThat(pollAndRead()).contains(50L).hasSize(25);
    }

    /** A known issue: that pull request should be read, so that its status "Not queued yet" ends. Invert the assertion with the fix. */
    @Test
    void newLeaderStillMissesAWaitingPullRequestThatLostItsLabel() throws InterruptedException {
        queuedNumbers.forEach(tracked::removeNumber);
        queuedNumbers.remove(50L);
        host.statesByNumber.get(50L).labelEvent = null;
        poller = new HostPoller(host, work, tracked, queuedNumbers, Duration.ofSeconds(1));

        assertThat(pollAndRead()).isNotEmpty().doesNotContain(50L);
    }

    @Test
    void newLabelPrecedesALandedPullRequestWhoseVersionHasChanged() throws InterruptedException {
        work.scheduleBulkNumber(1);
        host.statesByNumber.get(1L).headCommit = InMemoryCodeHost.createCommitId();
        host.statesByNumber.put(200L, new InMemoryCodeHost.State());

        assertThat(pollAndRead()).containsExactly(200L, 1L);
    }

    @Test
    void sweepReadsTheOldestFewUnlessTheSettingsHaveChanged() throws InterruptedException {
        poller.sweepPullRequests(host::readSettingsVersion);
        assertThat(pollAndRead()).containsExactly(1L, 2L);
        poller.sweepPullRequests(host::readSettingsVersion);
        assertThat(pollAndRead()).containsExactly(3L, 4L);
        host.unsupportedRules.add("a new rule");
        poller.sweepPullRequests(host::readSettingsVersion);
        assertThat(pollAndRead()).hasSize(PULL_REQUEST_COUNT);
    }

    /** Polls, and reads everything that is scheduled. The poller uses no longer delay than the sentinel's. */
    private List<Long> pollAndRead() throws InterruptedException {
        poller.pollVersions();
        work.scheduleNumber(SENTINEL, Duration.ofSeconds(1));
        List<Long> numbers = new ArrayList<>();
        while (true) {
            Thread.sleep(work.getDelayMs());
            long number = work.takeNumbers(1).get(0);
            work.releaseNumber(number);
            if (number == SENTINEL) {
                return numbers;
            }
            readPullRequest(number);
            numbers.add(number);
        }
    }

    private void readPullRequest(long number) {
        host.readPullRequests(List.of(number)).values().forEach(tracked::recordRead);
    }
}
