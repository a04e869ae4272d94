package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BatchPolicyTest {
    private final PlannedQueue queue = new PlannedQueue(Policy.BATCH, 2);

    BatchPolicyTest() {
        queue.applyCommand(new Command.InitializeGroupSize(32));
    }

    @Test
    void formsNoGroupWhileSlotsSuffice() {
        submitChanges("ab");

        assertThat(planBuilds()).containsExactly("a", "b");
    }

    @Test
    void bisectsAFailedGroupFailsOnlyTheCauseAndResumesGrouping() {
        submitChanges("abcdefgh");
        assertThat(planBuilds()).containsExactly("abcd", "efgh");

        finishBuild("abcd", BuildResult.FAILED);
        finishBuild("efgh", BuildResult.FAILED);
        // The second group includes the first, so its failure does not count yet.
        assertThat(planBuilds()).containsExactly("ab", "cd");

        finishBuild("ab", BuildResult.PASSED);
        finishBuild("cd", BuildResult.FAILED);
        assertThat(planBuilds()).containsExactly("c", "d");

        finishBuild("d", BuildResult.FAILED);
        while (queue.findVerdict("c") == null) {
            queue.advanceTime(1_000);
            finishBuild("c", BuildResult.FAILED);
            planBuilds();
        }
        queue.getChargedBuilds(BuildState.CANCELLING).forEach(build -> queue.finishBuild(build, BuildResult.CANCELLED));

        assertThat(queue.findVerdict("c")).isInstanceOf(Verdict.Failed.class);
        assertThat(planBuilds()).containsExactly("d", "efgh");
    }

    @Test
    void buildsASeparatedMemberAloneAndGroupsTheOthersAgain() {
        submitChanges("abcdefgh");
        planBuilds();
        finishBuild("efgh", BuildResult.PASSED);

        queue.applyCommand(new MainlineCommand.SeparateChange(new ChangeId("e"), "refused"));
        finishBuild("abcd", BuildResult.PASSED);

        assertThat(planBuilds()).containsExactly("e", "fgh");
    }

    @Test
    void formsNoGroupThatWaitsForAGroupOfAnotherPolicyAndBlocksIt() {
        queue.submitChange("a", "x");
        queue.submitChange("b", "x");
        queue.submitChange("c", "y");
        queue.submitChange("d", "y");
        fundGroup("a", "d");

        assertThat(planBuilds()).containsExactly("ad", "b");
    }

    @Test
    void buildsAMemberAloneThatNeedsMorePassesThanItsGroupHas() {
        submitChanges("ab");
        queue.applyCommand(new Command.RequirePasses(new ChangeId("a"), 2));
        fundGroup("a", "b");
        finishBuild("ab", BuildResult.PASSED);

        assertThat(planBuilds()).containsExactly("a", "b");
    }

    private void fundGroup(String first, String second) {
        queue.applyCommand(new Command.FundGroup(
                List.of(new ChangeId(first), new ChangeId(second)), BuildKind.SPECULATIVE, List.of(), List.of()));
    }

    private void submitChanges(String ids) {
        ids.chars().forEach(id -> queue.submitChange(Character.toString(id), "t"));
    }

    private List<String> planBuilds() {
        queue.runRoundsUntilIdle();
        return queue.getChargedBuilds(BuildState.RUNNING).stream()
                .map(BatchPolicyTest::formatMembers)
                .toList();
    }

    private void finishBuild(String members, BuildResult result) {
        queue.finishBuild(
                queue.getChargedBuilds(BuildState.RUNNING).stream()
                        .filter(build -> formatMembers(build).equals(members))
                        .findFirst()
                        .orElseThrow(),
                result);
    }

    private static String formatMembers(Build build) {
        return build.getSpec().listMemberIds().stream().map(ChangeId::value).collect(Collectors.joining());
    }
}
