package io.mergeq.coordinator.shadow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.git.Mirror;
import io.mergeq.git.submission.MainlineMerge;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MergeHistoryTest {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

    private final Map<String, MergedPullRequest> pullRequestsByCommit = new HashMap<>();

    /** The first lookup of each of these precedes the host's record of its merge. */
    private final Set<String> unrecordedCommits = new HashSet<>();

    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private TestRemote remote;
    private MergeHistory history;
    private String start;

    @BeforeEach
    void createRemote(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        start = pushCommit("start");
        history = new MergeHistory(
                Mirror.open(directory.resolve("mirror"), remote.getUrl()),
                commit -> unrecordedCommits.remove(commit)
                        ? Optional.empty()
                        : Optional.ofNullable(pullRequestsByCommit.get(commit)),
                POLL_INTERVAL,
                () -> now);
    }

    @Test
    void rebasedCommitsAreOneMergeAndAnEarlierDirectPushIsAnother() throws IOException {
        String direct = pushCommit("direct");
        pushCommit("first", 1);
        String last = recordMerge(
                pushCommit("templated", 2), createOriginal("a", "first", 1), createOriginal("b", "second", 2));

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::baseCommit, MainlineMerge::commit, merge -> merge.pullRequest() != null)
                .containsExactly(tuple(start, direct, false), tuple(direct, last, true));
        assertThat(pollMerges(direct).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(last);
    }

    @Test
    void rebasedCommitsWithUnknownAuthorTimesAreOneMerge() throws IOException {
        pushCommit("first", 1);
        String last =
                recordMerge(pushCommit("second", 2), createOriginal("a", "first", 0), createOriginal("b", "second", 0));

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(last);
    }

    @Test
    void commitWaitsForTheHostsRecordBeforeItCountsAsADirectPush() throws IOException {
        String late = pushCommit("late");
        assertThat(pollMerges(start).orElseThrow()).isEmpty();
        recordMerge(late);
        pushCommit("first");
        String direct = pushCommit("second");

        assertThat(pollMerges(start).orElseThrow()).singleElement().matches(merge -> merge.pullRequest() != null);
        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(late, direct);
    }

    @Test
    void forcePushDropsTheRemovedMergesAndMayDropTheStart() throws IOException {
        String kept = recordMerge(pushCommit("kept"));
        recordMerge(pushCommit("removed"));
        assertThat(pollMerges(start).orElseThrow()).hasSize(2);

        remote.getRemoteGit().runCommand("update-ref", "refs/heads/" + TestRemote.MAINLINE, kept);
        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(kept);

        remote.getRemoteGit().runCommand("update-ref", "refs/heads/" + TestRemote.MAINLINE, start);
        assertThat(pollMerges(kept)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pushAfterGitPullFollowsTheMergeOnItsSecondParent(boolean pollsBetween) throws IOException {
        String merged = recordMerge(pushCommit("merged"));
        if (pollsBetween) {
            assertThat(pollMerges(start).orElseThrow()).hasSize(1);
        }
        remote.checkOutRevision(
                remote.createBranch("notes", start, Map.of("notes", "text")).commit());
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", merged);
        String pushed = remote.commitAndPush(TestRemote.MAINLINE, "Merge branch main");
        pollMerges(start);
        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::baseCommit, MainlineMerge::commit)
                .containsExactly(tuple(start, merged), tuple(merged, pushed));
        assertThat(pollMerges(merged).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(pushed);
    }

    @ParameterizedTest
    @CsvSource({"Fix the script, 1, 2", "Fix, 3, 2", "Fix, 1, 4"})
    void directPushWithASimilarSubjectIsNoPartOfAPullRequest(String subject, long pushTimeS, long mergeTimeS)
            throws IOException {
        String direct = pushCommit(subject, pushTimeS);
        String last = recordMerge(
                pushCommit("Review", mergeTimeS), createOriginal("a", "Fix", 1), createOriginal("b", "Review", 2));

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(direct, last);
    }

    @ParameterizedTest
    @CsvSource({
        "true, false, false",
        "true, true, false",
        "false, false, false",
        "false, true, false",
        "true, false, true",
        "true, true, true"
    })
    void fastForwardOfAnUpdatedBranchFollowsTheFormerTip(
            boolean followsPullRequest, boolean hasLaterCommit, boolean listsFormerTip) throws IOException {
        String formerTip = pushCommit("earlier");
        if (followsPullRequest) {
            recordMerge(formerTip);
        }
        String own =
                remote.createBranch("notes", start, Map.of("notes", "text")).commit();
        remote.checkOutRevision(own);
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", formerTip);
        String update = remote.commitAndPush(TestRemote.MAINLINE, "Merge branch main");
        String head = hasLaterCommit ? pushCommit("later") : update;
        recordMerge(
                head,
                Stream.of(listsFormerTip ? formerTip : own, own, update, head)
                        .distinct()
                        .map(id -> createOriginal(id, "", 0))
                        .toArray(MergedPullRequest.Commit[]::new));

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::baseCommit, MainlineMerge::commit)
                .containsExactly(tuple(start, formerTip), tuple(formerTip, head));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void directPushIsNoPartOfAnUpdatedBranchWithAnInexactList(boolean listsAll, boolean isPolled) throws IOException {
        String direct = pushCommit("direct");
        if (isPolled) {
            assertThat(pollMerges(start).orElseThrow()).isEmpty();
        }
        List<String> own = pushUpdatedBranch(direct);
        String head = own.get(1);
        recordFastForward(
                head,
                listsAll ? List.of(direct, own.get(0), head) : List.of(),
                isPolled ? Optional.empty() : Optional.of(direct));

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::baseCommit, MainlineMerge::commit, history::isAmbiguous)
                .containsExactly(tuple(start, direct, false), tuple(direct, head, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void directPushIsNoPartOfARebasedBranchWithAnInexactList(boolean listsAll) throws IOException {
        String direct = pushCommit("direct");
        String first = pushCommit("first");
        String head = pushCommit("second");
        recordFastForward(head, listsAll ? List.of(direct, first, head) : List.of(), Optional.of(direct));

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::baseCommit, MainlineMerge::commit, history::isAmbiguous)
                .containsExactly(tuple(start, direct, false), tuple(direct, head, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updatedBranchWithAnInexactListAndNoKnownTipIsAmbiguous(boolean listsAll) throws IOException {
        String direct = pushCommit("direct");
        List<String> own = pushUpdatedBranch(direct);
        recordFastForward(own.get(1), listsAll ? List.of(direct, own.get(0), own.get(1)) : List.of(), Optional.empty());

        assertThat(pollMerges(start).orElseThrow()).singleElement().matches(history::isAmbiguous);
    }

    @Test
    void mergeThatTheHostRecordsDuringAPollWaitsForTheNextPoll() throws IOException {
        String direct = pushCommit("direct");
        List<String> own = pushUpdatedBranch(direct);
        recordFastForward(own.get(1), own, Optional.of(direct));
        unrecordedCommits.add(own.get(1));
        pollMerges(start);

        assertThat(pollMerges(start).orElseThrow())
                .extracting(MainlineMerge::commit)
                .containsExactly(direct, own.get(1));
    }

    private Optional<List<MainlineMerge>> pollMerges(String commit) throws IOException {
        now = now.plus(POLL_INTERVAL);
        return history.listMerges(commit);
    }

    private String pushCommit(String subject) throws IOException {
        remote.writeFiles(Map.of(subject, "text"));
        return remote.commitAndPush(TestRemote.MAINLINE, subject);
    }

    /** Commits {@code subject} with the given author time, and pushes it to the mainline. */
    private String pushCommit(String subject, long authorTimeS) throws IOException {
        remote.getCloneGit().runCommand("commit", "--allow-empty", "--date=@" + authorTimeS + " +0000", "-m", subject);
        remote.getCloneGit().runCommand("push", remote.getUrl(), "HEAD:refs/heads/" + TestRemote.MAINLINE);
        return remote.resolveRevision(TestRemote.MAINLINE);
    }

    private static MergedPullRequest.Commit createOriginal(String id, String subject, long authorTimeS) {
        return new MergedPullRequest.Commit(id, subject, Instant.ofEpochSecond(authorTimeS));
    }

    /** Pushes a merge of the mainline's {@code tip} into a branch from {@link #start}, and returns the branch's commit and that merge. */
    private List<String> pushUpdatedBranch(String tip) throws IOException {
        String own =
                remote.createBranch("notes", start, Map.of("notes", "text")).commit();
        remote.checkOutRevision(own);
        remote.getCloneGit().runCommand("merge", "--no-ff", "--no-commit", tip);
        return List.of(own, remote.commitAndPush(TestRemote.MAINLINE, "Merge branch main"));
    }

    private void recordFastForward(String head, List<String> listedIds, Optional<String> formerTip) {
        List<MergedPullRequest.Commit> originals =
                listedIds.stream().map(id -> createOriginal(id, "", 0)).toList();
        pullRequestsByCommit.put(
                head, new MergedPullRequest(1, "", "Title", "ada", () -> originals, true, () -> formerTip));
    }

    private String recordMerge(String commit, MergedPullRequest.Commit... originals) {
        pullRequestsByCommit.put(
                commit,
                new MergedPullRequest(
                        pullRequestsByCommit.size() + 1,
                        "",
                        "Title",
                        "ada",
                        () -> List.of(originals),
                        false,
                        Optional::empty));
        return commit;
    }
}
