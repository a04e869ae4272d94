package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.replication.Membership;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartGateTest {
    private static final LogPosition BEHIND = new LogPosition(3, 900);
    private static final LogPosition BOUND = new LogPosition(4, 200);
    private static final LogPosition AHEAD = new LogPosition(4, 201);

    private final RestartGate gate = new RestartGate(List.of("a", "b"));

    @Test
    void refusesEverythingUntilAllPeersAnswerInOneRound() {
        recordRound(Map.of("a", createState(5, BOUND, true)));
        recordRound(Map.of("b", createState(5, BOUND, true)));
        assertThat(gate.getAwaitedPeerIds()).containsExactly("a");
        assertThat(gate.allowsLeader(9)).isFalse();
        assertThat(gate.allowsVote(9, AHEAD)).isFalse();
        assertThat(gate.hasCaughtUp(AHEAD)).isFalse();
    }

    @Test
    void followsLeadersFromTheBoundTerm() {
        recordRound(5, BOUND, false);
        assertThat(gate.getAwaitedPeerIds()).isEmpty();
        assertThat(gate.allowsLeader(4)).isFalse();
        assertThat(gate.allowsLeader(5)).isTrue();
    }

    @Test
    void votesOnlyAboveTheBoundTerm() {
        recordRound(5, BOUND, false);

        assertThat(gate.allowsVote(5, BOUND)).isFalse();
        assertThat(gate.allowsVote(6, BOUND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingNodeNeverVotes(boolean peersReady) {
        recordRound(5, BOUND, peersReady);

        assertThat(gate.allowsVote(6, BEHIND)).isFalse();
        assertThat(gate.allowsVote(6, BOUND)).isTrue();
    }

    @Test
    void boundDoesNotRise() {
        recordRound(5, BOUND, false);
        recordRound(6, AHEAD, false);
        assertThat(gate.hasCaughtUp(BEHIND)).isFalse();
        assertThat(gate.hasCaughtUp(BOUND)).isTrue();
        assertThat(gate.allowsVote(6, BOUND)).isTrue();
    }

    @Test
    void boundFallsOnlyWhenNoPeerHoldsItsEntry() {
        recordRound(5, AHEAD, false);
        recordRound(Map.of("b", createState(5, BOUND, false)));
        assertThat(gate.allowsVote(6, BOUND)).isFalse();
        recordRound(5, BOUND, false);
        assertThat(gate.allowsVote(6, BOUND)).isTrue();
    }

    @Test
    void doesNotVoteInItsStoredTermWhenEveryPeerIsBehindIt() {
        gate.recordStoredTerm(6);
        recordRound(5, BOUND, false);
        assertThat(gate.allowsVote(6, BOUND)).isFalse();
        assertThat(gate.allowsVote(7, BOUND)).isTrue();
    }

    @Test
    void termBoundOutlastsTheGate() {
        recordRound(5, BOUND, true);
        gate.recordSuccessfulRead();
        assertThat(gate.allowsVote(5, BOUND)).isFalse();
        assertThat(gate.allowsVote(6, BOUND)).isTrue();
    }

    private void recordRound(Map<String, PeerState> states) {
        gate.recordRound(
                new PollingRound("self", createState(0, LogPosition.EMPTY, false), states, Set.of(), Map.of()));
    }

    private static PeerState createState(long term, LogPosition position, boolean ready) {
        return new PeerState(
                term, position, ready, /* leading= */ false, Membership.ofVoters(List.of("self", "a", "b")));
    }

    /** The maximum term and the maximum position come from different peers. */
    private void recordRound(long maxTerm, LogPosition maxPosition, boolean ready) {
        recordRound(Map.of("a", createState(4, maxPosition, ready), "b", createState(maxTerm, BEHIND, ready)));
    }
}
