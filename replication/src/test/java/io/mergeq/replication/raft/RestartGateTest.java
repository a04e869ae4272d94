package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestartGateTest {
    private static final LogPosition BEHIND = new LogPosition(3, 900);
    private static final LogPosition BOUND = new LogPosition(4, 200);
    private static final LogPosition AHEAD = new LogPosition(4, 201);

    private final RestartGate gate = new RestartGate(List.of("a", "b"));

    @Test
    void refusesEverythingUntilAllPeersAnswerInOneRound() {
        gate.recordRound(Map.of("a", new PeerState(5, BOUND, true)));
        gate.recordRound(Map.of("b", new PeerState(5, BOUND, true)));
        assertThat(gate.getAwaitedPeerIds()).containsExactly("a");
        assertThat(gate.allowsLeader(9)).isFalse();
        assertThat(gate.allowsVote(9, AHEAD, AHEAD)).isFalse();
        assertThat(gate.allowsRead(AHEAD)).isFalse();
    }

    @Test
    void followsLeadersFromTheBoundTerm() {
        recordRound(5, BOUND, false);
        assertThat(gate.getAwaitedPeerIds()).isEmpty();
        assertThat(gate.allowsLeader(4)).isFalse();
        assertThat(gate.allowsLeader(5)).isTrue();
    }

    @Test
    void votesAboveTheBoundTermForCandidatesThatReachTheBound() {
        recordRound(5, BOUND, false);
        assertThat(gate.allowsVote(5, BOUND, BEHIND)).isFalse();
        assertThat(gate.allowsVote(6, BEHIND, BEHIND)).isFalse();
        assertThat(gate.allowsVote(6, BOUND, BEHIND)).isTrue();
    }

    @Test
    void laggingNodeAbstainsOnlyWhileReadyPeersFormMajority() {
        recordRound(5, BOUND, true);
        assertThat(gate.allowsVote(6, BOUND, BEHIND)).isFalse();
        assertThat(gate.allowsVote(6, BOUND, BOUND)).isTrue();
        gate.recordRound(Map.of("a", new PeerState(5, BOUND, true)));
        assertThat(gate.allowsVote(6, BOUND, BEHIND)).isTrue();
    }

    @Test
    void boundDoesNotRise() {
        recordRound(5, BOUND, false);
        recordRound(6, AHEAD, false);
        assertThat(gate.allowsRead(BEHIND)).isFalse();
        assertThat(gate.allowsRead(BOUND)).isTrue();
        assertThat(gate.allowsVote(6, BOUND, BOUND)).isTrue();
    }

    @Test
    void boundFallsOnlyWhenNoPeerHoldsItsEntry() {
        recordRound(5, AHEAD, false);
        gate.recordRound(Map.of("b", new PeerState(5, BOUND, false)));
        assertThat(gate.allowsVote(6, BOUND, BOUND)).isFalse();
        recordRound(5, BOUND, false);
        assertThat(gate.allowsVote(6, BOUND, BOUND)).isTrue();
    }

    @Test
    void doesNotVoteInItsStoredTermWhenEveryPeerIsBehindIt() {
        gate.recordStoredTerm(6);
        recordRound(5, BOUND, false);
        assertThat(gate.allowsVote(6, AHEAD, BOUND)).isFalse();
        assertThat(gate.allowsVote(7, AHEAD, BOUND)).isTrue();
    }

    @Test
    void termBoundOutlastsTheGate() {
        recordRound(5, BOUND, true);
        gate.recordSuccessfulRead();
        assertThat(gate.allowsVote(5, AHEAD, BOUND)).isFalse();
        assertThat(gate.allowsVote(6, AHEAD, BOUND)).isTrue();
    }

    /** The maximum term and the maximum position come from different peers. */
    private void recordRound(long maxTerm, LogPosition maxPosition, boolean ready) {
        gate.recordRound(Map.of("a", new PeerState(4, maxPosition, ready), "b", new PeerState(maxTerm, BEHIND, ready)));
    }
}
