package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.git.GitChange;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.landing.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members of a group land in one push or not at all, and a member that cannot land blocks the others only for one build. */
class GroupLandingTest {
    /** Has the placeholder for a shell condition on the commits {@code $old} and {@code $new}. */
    private static final String REFUSING_HOOK = """
            while read old new ref; do
              if [ $ref = refs/heads/main ] && %s; then echo 'keys are forbidden'; exit 1; fi
            done
            """;

    private final LandingFixture queue;
    private final Path pushLog;

    GroupLandingTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        pushLog = Files.createFile(directory.resolve("pushes"));
        queue.remote.installHook("post-receive", "grep refs/heads/main >> '" + pushLog + "'\n");
    }

    @Test
    void landsOneCommitForEachMemberInOnePushAndNamesTheBuild() throws IOException {
        submitMembers();
        BuildId group = queue.runGroup("a", "b", "c");
        queue.submitChange("single", "x/single", "1");
        queue.runBuilds("single");

        queue.runLander();

        queue.assertLanded("a", "b", "c", "single");
        assertThat(pushLog).content().hasLineCount(1);
        assertThat(queue.remote.listLandedChangeIds("--grep=^" + SquashedMessage.BUILD_PREFIX + group + "$"))
                .containsExactly("a", "b", "c");
        assertThat(queue.remote.listLandedChangeIds("--grep=^" + SquashedMessage.UNTESTED_TRAILER))
                .containsExactly("a", "b");
        assertThat(((Verdict.Landed) queue.getVerdict("a")).build()).isEqualTo(group);
        queue.assertLandedAsBuilt("c");
    }

    @Test
    void memberWithItsOwnPassLandsFirstAndTheRestFollow() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.runBuilds("a");

        queue.runLander();

        queue.assertLanded("a", "b", "c");
        assertThat(queue.remote.listLandedChangeIds("--grep=^" + SquashedMessage.BUILD_PREFIX))
                .containsExactly("b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void hookThatRefusesOneMemberSeparatesOnlyThatMember(String refusedId) throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.submitChange("single", "z/single", "1");
        queue.runBuilds("single");
        installRefusingHook("pre-receive", refusedId);

        queue.runLander();

        queue.assertLanded("single");
        assertThat(listSeparatedIds()).containsExactly(refusedId);
        assertThat(queue.getChange(refusedId).findSeparationReason()).contains("keys are forbidden");
    }

    @Test
    void separatedMemberFailsOnlyAfterItsOwnBuildAndRefusals() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        installRefusingHook("pre-receive", "a");
        queue.runLander();

        queue.runBuilds("a");
        queue.runStep();
        queue.runStep();
        assertThat(queue.getChange("a")).isNotNull();
        queue.runLander();
        queue.runGroup("b", "c");
        queue.runLander();

        queue.assertFailed("a", FailureReason.PUSH_REJECTED, "keys are forbidden");
        queue.assertLanded("b", "c");
    }

    @Test
    void refusalOfThePushSizeSeparatesAllMembers() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.remote.installHook(
                "pre-receive", REFUSING_HOOK.formatted("[ $(git rev-list --count $old..$new) -gt 1 ]"));

        queue.runLander();

        queue.assertLanded();
        assertThat(listSeparatedIds()).containsExactly("a", "b", "c");
    }

    @Test
    void refusalThatNoProbeReachesSeparatesAllMembers() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        installRefusingHook("reference-transaction", "c");

        assertThat(Stream.generate(queue::runStep)
                        .limit(100)
                        .anyMatch(result -> !listSeparatedIds().isEmpty()))
                .isTrue();

        queue.assertLanded();
        assertThat(listSeparatedIds()).containsExactly("a", "b", "c");
    }

    @Test
    void outageOfTheRemoteKeepsTheGroup() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.remote.installHook("pre-receive", REFUSING_HOOK.formatted("true"));
        for (int count = 0; count < 8; count++) {
            queue.advanceLanderClock(Duration.ofMinutes(1));
            queue.runStep();
        }
        queue.assertLanded();

        queue.remote.installHook("pre-receive", "");
        queue.runLander();

        queue.assertLanded("a", "b", "c");
    }

    @Test
    void blockedMemberStopsItsGroupAndIsSeparatedAfterADelay() throws IOException {
        queue.check = changes -> Set.of(new ChangeId("c"));
        queue.replaceLeader();
        submitMembers();
        queue.runGroup("a", "b", "c");

        queue.runLander();
        assertThat(listSeparatedIds()).isEmpty();
        queue.advanceLanderClock(MemberSeparator.MAX_BLOCKED_DURATION);
        queue.runLander();

        queue.assertLanded();
        assertThat(listSeparatedIds()).containsExactly("c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatCannotLandFromItsOwnPassIsSeparatedAfterADelay(boolean isBlocked) throws IOException {
        if (isBlocked) {
            queue.check = changes -> Set.of(new ChangeId("c"));
            queue.replaceLeader();
        } else {
            installRefusingHook("reference-transaction", "c");
        }
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.runBuilds("c");

        for (int count = 0; count < 8; count++) {
            queue.runStep();
            queue.advanceLanderClock(MemberSeparator.MAX_BLOCKED_DURATION);
        }

        queue.assertLanded();
        assertThat(listSeparatedIds()).containsExactly("c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupIsPushedAlthoughALaterMemberOnceFailedToLandAlone(boolean isStillRefused) throws IOException {
        submitMembers();
        queue.runBuilds("c");
        installRefusingHook("pre-receive", "c");
        queue.runStep();
        queue.runStep();
        assertThat(queue.getMainline().getRemoteError()).contains("change c cannot land");
        if (!isStillRefused) {
            queue.remote.installHook("pre-receive", "");
        }
        queue.remote.pushToMainline(Map.of("y/pushed", "1"));
        queue.runLander();

        queue.runGroup("a", "b", "c");
        queue.advanceLanderClock(Lander.POLL_INTERVAL);
        queue.runLander();

        queue.assertLanded(isStillRefused ? new String[0] : new String[] {"a", "b", "c"});
        assertThat(listSeparatedIds()).isEqualTo(isStillRefused ? List.of("c") : List.of());
    }

    @Test
    void cancellationBeforeTheIntentLandsNoMember() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.runBeforeNextCommand(() -> queue.cancelChange("c"));

        queue.runLander();

        queue.assertLanded();
    }

    @Test
    void pauseThatAdmitsOneMemberLandsNone() throws IOException {
        submitMembers();
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("a"), true, "admin"));
        queue.applyCommand(new Control.PauseLanding("incident", "admin", true));
        queue.runGroup("a", "b", "c");

        queue.runLander();
        queue.assertLanded();

        queue.applyCommand(new Control.ResumeLanding("admin"));
        queue.runLander();
        queue.assertLanded("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"y", "z"})
    void directPushDiscardsTheGroupOnlyOnATargetOfAMember(String target) throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.remote.pushToMainline(Map.of(target + "/pushed", "1"));

        queue.runLander();

        queue.assertLanded(target.equals("z") ? new String[] {"a", "b", "c"} : new String[0]);
    }

    @Test
    void memberWithTooFewTargetsIsWidenedAndNoPrefixLands() throws IOException {
        queue.submitChange("a", "x/a", "1");
        queue.submitChange(queue.remote.createBranch("b", Map.of("z/b", "1")), "y", null);
        queue.runGroup("a", "b");

        queue.runLander();

        queue.assertLanded();
        assertThat(queue.getChange("b").getSpec().affectsAllTargets()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "jobs", "conflict"})
    void memberWithAProblemIsSeparatedAndNoPrefixLands(String problem) throws IOException {
        queue.submitChange("a", "x/a", "1");
        GitChange change = queue.remote.createBranch(
                "b",
                switch (problem) {
                    case "empty" -> Map.of("x/a", "1");
                    case "conflict" -> Map.of("x/a", "2");
                    default -> Map.of(JobFile.PATH, "format: mergeq-jobs/1\njobs:\n  - {name: test, command: make}\n");
                });
        queue.submitChange(change, "*", null);
        queue.submitChange("c", "y/c", "1");
        queue.runGroup("a", "b", "c");

        queue.runLander();

        queue.assertLanded();
        assertThat(listSeparatedIds()).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderLandsEachMemberOnce(boolean isPushed) throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        queue.runStep();
        if (isPushed) {
            queue.runBeforeNextCommand(() -> {
                throw new CompletionException(new IOException("the leader has no quorum"));
            });
            assertThatThrownBy(queue::runStep).isInstanceOf(CompletionException.class);
            queue.runBeforeNextCommand(() -> {});
        }
        assertThat(queue.getMainline().getIntent()).isNotNull();
        assertThat(queue.remote.listLandedChangeIds()).hasSize(isPushed ? 3 : 0);

        queue.replaceLeader();
        queue.runLander();

        queue.assertLanded("a", "b", "c");
        assertThat(pushLog).content().hasLineCount(1);
    }

    @Test
    void restoredQueueRecognizesTheMembersThatLandedAfterItsBackup() throws IOException {
        submitMembers();
        queue.runGroup("a", "b", "c");
        LandingFixture.Backup backup = queue.createBackup();
        queue.runLander();

        backup.restoreQueue();

        queue.assertLanded("a", "b", "c");
        assertThat(queue.getView().getGroups().getGroups()).isEmpty();
    }

    private void submitMembers() throws IOException {
        queue.submitChange("a", "x/a", "1");
        queue.submitChange("b", "x/b", "1");
        queue.submitChange("c", "y/c", "1");
    }

    private void installRefusingHook(String name, String id) throws IOException {
        queue.remote.installHook(
                name,
                "[ \"${1-prepared}\" = prepared ] || exit 0\n"
                        + REFUSING_HOOK.formatted("git ls-tree -r --name-only $new | grep -q '/" + id + "$'"));
    }

    private List<String> listSeparatedIds() {
        return queue.getView().getPendingAndHeldChanges().stream()
                .filter(change -> change.findSeparationReason() != null)
                .map(PendingChange::toString)
                .toList();
    }
}
