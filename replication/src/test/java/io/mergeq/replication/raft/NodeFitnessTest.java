package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeFitnessTest {
    private static final Set<String> REMOTE_IDS = Set.of("a", "b", "c");

    @Test
    void fitterNodeReachesStrictlyMoreRemotesOrTheSameWithAMuchFasterDisk() {
        for (Set<String> leaderIds : Sets.powerSet(REMOTE_IDS)) {
            for (Set<String> peerIds : Sets.powerSet(REMOTE_IDS)) {
                NodeFitness peer = createFitness(200, peerIds);
                for (long leaderDelayMs : List.of(1, 499, 799, 800)) {
                    assertThat(peer.isFitterThan(createFitness(leaderDelayMs, leaderIds), REMOTE_IDS))
                            .as("%s against %s and %d ms", peerIds, leaderIds, leaderDelayMs)
                            .isEqualTo(peerIds.containsAll(leaderIds)
                                    && (!peerIds.equals(leaderIds) || leaderDelayMs == 800));
                }
            }
        }
    }

    @Test
    void remoteThatTheLeaderHasNotProbedCountsAsReachedByIt() {
        NodeFitness leader = new NodeFitness(1, Map.of("a", false));

        assertThat(createFitness(1, Set.of("a", "b")).isFitterThan(leader, REMOTE_IDS))
                .isFalse();
        assertThat(createFitness(1, REMOTE_IDS).isFitterThan(leader, REMOTE_IDS))
                .isTrue();
    }

    private static NodeFitness createFitness(long diskDelayMs, Set<String> reachedIds) {
        return new NodeFitness(diskDelayMs, Maps.toMap(REMOTE_IDS, reachedIds::contains));
    }
}
