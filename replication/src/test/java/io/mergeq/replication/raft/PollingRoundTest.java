package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.mergeq.replication.Membership;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The rules whose violations {@link RestartSimulation} finds only once in hundreds of seeds. */
class PollingRoundTest {
    private static final Set<String> PEER_IDS = Set.of("a", "b", "c", "d");

    @Test
    void jointMembershipNeedsTheOldVotersToo() {
        Membership joint = new Membership(Set.of("self", "a"), Set.of("self", "a", "b"), Set.of("b"));

        assertThat(listMissingIds(joint, "a", "a")).containsExactly("b");
    }

    @Test
    void fenceNeedsEnforcingPeersInEveryMajorityOfAJointMembership() {
        Set<String> fourIds = Set.of("self", "a", "b", "d");
        Set<String> fiveIds = Set.of("self", "a", "b", "c", "d");
        Function<Membership, Set<String>> findFenceableIds =
                membership -> createRound(membership, "none", "a", "b").findFenceableIds(Set.of("a", "b"));

        assertThat(findFenceableIds.apply(new Membership(fourIds, Set.of("c")))).containsExactly("d");
        assertThat(findFenceableIds.apply(new Membership(fourIds, fiveIds, Set.of("c"))))
                .isEmpty();
        assertThat(findFenceableIds.apply(new Membership(fiveIds, fourIds, Set.of())))
                .isEmpty();
    }

    @Test
    void voterNeedsEveryVoterEvenIfAMajorityIsReady() {
        assertThat(listMissingIds(Membership.ofVoters(PEER_IDS).withVoter("self"), "a", "a", "b", "c"))
                .containsExactly("d");
    }

    @Test
    void learnerNeedsTheLeaderAndAReadyMajority() {
        Membership membership = Membership.ofVoters(PEER_IDS).withLearner("self");

        assertThat(listMissingIds(membership, "a", "a", "b", "c")).isEmpty();
        assertThat(listMissingIds(membership, "d", "a", "b", "c")).containsExactly("d");
        assertThat(listMissingIds(membership, "a", "a", "b")).containsExactly("c", "d");
    }

    @Test
    void nodeWithoutAQuorumOfAnswersFindsNobodyUnresponsive() {
        Membership membership = Membership.ofVoters(List.of("self", "a", "b"));

        assertThat(createRound(membership, "a").listUnresponsiveIds()).isEmpty();
        assertThat(createRound(membership, "a", "a").listUnresponsiveIds()).containsExactly("b");
    }

    @Test
    void relaysRaftOnlyForALearnerOrAQuorum() {
        Membership voters = Membership.ofVoters(List.of("self", "a", "b"));

        assertThat(createRoundWithoutLinkToB(voters).findRelayId("b")).isEmpty();
        for (String learnerId : voters.voterIds()) {
            assertThat(createRoundWithoutLinkToB(voters.withLearner(learnerId)).findRelayId("b"))
                    .as("with the learner %s", learnerId)
                    .contains("a");
        }
    }

    @Test
    void leadershipMovesOnlyForTheLinkToAVoter() {
        Membership voters = Membership.ofVoters(List.of("self", "a", "b"));

        assertThat(createRoundWithoutLinkToB(voters).findBetterConnectedPeerId())
                .contains("a");
        assertThat(createRoundWithoutLinkToB(voters.withLearner("b")).findBetterConnectedPeerId())
                .isEmpty();
    }

    @Test
    void relaysForADemotionThatItsOwnLogLacks() {
        Membership voters = Membership.ofVoters(List.of("self", "a", "b"));
        PollingRound round = createRoundWithoutLinkToB(voters.withLearner("self"));
        PeerState oldState = new PeerState(1, LogPosition.EMPTY, false, false, voters);

        assertThat(new PollingRound("self", oldState, round.peerStates(), Set.of(), round.reachableIdsByMember())
                        .findRelayId("b"))
                .contains("a");
    }

    private static PollingRound createRoundWithoutLinkToB(Membership membership) {
        PollingRound round = createRound(membership, "self", "a", "b");
        return new PollingRound(
                "self",
                round.ownState(),
                round.peerStates(),
                Set.of(),
                Map.of("self", Set.of("a"), "a", Set.of("self", "b"), "b", Set.of("a")));
    }

    private static PollingRound createRound(Membership membership, String leaderId, String... answeringIds) {
        Function<String, PeerState> createState =
                id -> new PeerState(1, new LogPosition(1, 1), /* ready= */ true, id.equals(leaderId), membership);
        return new PollingRound(
                "self",
                createState.apply("self"),
                Maps.toMap(List.of(answeringIds), createState::apply),
                Set.of(),
                Map.of());
    }

    private static List<String> listMissingIds(Membership membership, String leaderId, String... answeringIds) {
        Map<String, PeerState> states =
                createRound(membership, leaderId, answeringIds).peerStates();
        PeerState emptyState = new PeerState(0, LogPosition.EMPTY, false, false, Membership.ofVoters(List.of("self")));
        return new PollingRound("self", emptyState, states, Set.of(), Map.of()).getMissingIds();
    }
}
