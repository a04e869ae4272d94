package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter is the id of one member. */
class MembershipPolicyTest {
    @ParameterizedTest
    @CsvSource({"ab, c, , b", "ab, c, d, b", "ab, '', c, b", "abcd, e, , d", "abcd, e, f, d", "abcd, '', e, d"})
    void refusesChangeThatLowersTheQuorumBelowThatOfItsMembers(
            String voters, String learners, String addedId, String removedId) {
        assertThatThrownBy(() -> createPolicy(voters, learners).applyRequest(addedId, removedId))
                .isInstanceOf(MembershipException.class)
                .hasMessageContaining("too few");
    }

    @ParameterizedTest
    @CsvSource({
        "a, '', b, , 1",
        "ab, '', , b, 1",
        "ab, c, , c, 2",
        "ab, c, d, c, 2",
        "abc, '', , c, 2",
        "abc, '', d, c, 2",
        "abc, '', d, , 2",
        "abcd, '', , d, 2",
        "abcd, e, , e, 3",
        "abcde, '', f, e, 3"
    })
    void acceptsChangeThatKeepsDurability(
            String voters, String learners, String addedId, String removedId, int expectedQuorumSize) {
        assertThat(createPolicy(voters, learners)
                        .applyRequest(addedId, removedId)
                        .getQuorumSize())
                .isEqualTo(expectedQuorumSize);
    }

    @ParameterizedTest
    @CsvSource({"ab, '', false", "ab, c, false", "abc, '', true", "abcd, e, false", "abcde, '', true"})
    void demotesOnlyWhileACommitSurvivesTheLossOfADiskAndOfAMinority(
            String voters, String learners, boolean expectsDemotion) {
        assertThat(createPolicy(voters, learners)
                        .findAutomaticChange(Set.of(), Set.of("b"))
                        .isPresent())
                .isEqualTo(expectsDemotion);
    }

    private static MembershipPolicy createPolicy(String voters, String learners) {
        return new MembershipPolicy(new Membership(parseIds(voters), parseIds(learners)), parseIds(voters), Set.of());
    }

    private static Set<String> parseIds(String letters) {
        return letters.chars().mapToObj(Character::toString).collect(Collectors.toSet());
    }
}
