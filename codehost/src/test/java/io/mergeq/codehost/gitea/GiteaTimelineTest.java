package io.mergeq.codehost.gitea;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GiteaTimelineTest {
    private static final String PUSH = "{\"is_force_push\":false,\"commit_ids\":[\"kept\",\"dropped\"]}";
    private static final String FORCE_PUSH = "{\"is_force_push\":true,\"commit_ids\":[\"dropped\",\"kept\"]}";

    private final List<JsonNode> events = new ArrayList<>();

    @Test
    void historyCoversNoApprovalUntilTheLatestPushIsOnRecord() {
        addEvent("pull_push", "mei", PUSH);
        assertThat(computeHistory("dropped"))
                .isEqualTo(new PullRequest.HeadHistory(0, 1, Long.MAX_VALUE, ImmutableSortedMap.of(1L, "dropped")));
        assertThat(computeHistory("kept").endTime()).isZero();
        addEvent("pull_push", "mei", FORCE_PUSH);
        assertThat(computeHistory("kept"))
                .isEqualTo(new PullRequest.HeadHistory(
                        2, 2, Long.MAX_VALUE, ImmutableSortedMap.of(1L, "dropped", 2L, "kept")));
    }

    @ParameterizedTest
    @CsvSource({"mei, 2", "bot, 0"})
    void newBaseRestartsTheHistoryAndMayHideARewriteUnlessMergeqSetIt(String user, long expectedRewriteTime) {
        addEvent("label", "mei", "1");
        addEvent("change_target_branch", user, "");
        addEvent("pull_push", user, PUSH);
        assertThat(computeHistory("dropped"))
                .isEqualTo(new PullRequest.HeadHistory(
                        expectedRewriteTime, 0, 2, Long.MAX_VALUE, ImmutableSortedMap.of(3L, "dropped"), Set.of()));
    }

    @ParameterizedTest
    @CsvSource({"change_target_branch, mei, true", "reopen, mei, true", "change_target_branch, bot, false"})
    void userWhoRetargetsOrReopensMayHaveReplacedTheBase(String type, String user, boolean expectedReplaced) {
        addEvent("review", "ada", "");
        addEvent(type, user, "");
        assertThat(new GiteaTimeline(events).hasReplacedBase(1, "bot")).isEqualTo(expectedReplaced);
        assertThat(new GiteaTimeline(events).hasReplacedBase(3, "bot")).isFalse();
        assertThat(new GiteaTimeline(events).findReplacedBase(1, "bot").isPresent())
                .isEqualTo(expectedReplaced && !type.equals("reopen"));
    }

    @Test
    void pushedCommitsAreUnknownAfterAForcePush() {
        String commit = "a".repeat(40);
        addEvent("pull_push", "mei", PUSH.replace("kept", commit));
        assertThat(computeHistory("dropped").pushedCommits()).containsExactly(commit);
        addEvent("pull_push", "mei", FORCE_PUSH);
        assertThat(computeHistory("kept").pushedCommits()).isEmpty();
    }

    @Test
    void historyOfAPullRequestThatWasOpenedEmptyStartsAtItsFirstPush() {
        addEvent("label", "mei", "1");
        addEvent("pull_push", "mei", PUSH);
        assertThat(computeHistory("dropped").startTime()).isEqualTo(2);
    }

    private PullRequest.HeadHistory computeHistory(String headCommit) {
        return new GiteaTimeline(events).computeHistory(true, headCommit, "bot");
    }

    private void addEvent(String type, String user, String body) {
        events.add(Json.MAPPER.valueToTree(
                Map.of("id", events.size() + 1, "type", type, "user", Map.of("login", user), "body", body)));
    }
}
