package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.git.Git;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the verdicts and landed trees of random histories with merges in an ordinary clone. */
class MergeDifferentialTest {
    private static final int ROUND_COUNT = 10;
    private static final int REORDERING_ROUND_COUNT = 5;
    private static final int REORDERED_CHANGE_COUNT = 5;
    private static final int LINE_COUNT = 24;
    private static final List<String> TARGETS = List.of("x", "y", "z");

    private final LandingFixture queue;
    private final BranchFixture branches;
    private final TestRemote remote;
    private final Git clone;
    private final List<String> mainlineCommits = new ArrayList<>();

    /** The pending and landed branches. */
    private final List<String> startPoints = new ArrayList<>();

    private final Set<String> stackedBranches = new HashSet<>();

    MergeDifferentialTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        branches = new BranchFixture(queue);
        remote = queue.remote;
        clone = remote.getCloneGit();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("mergeq.mergeSeeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void landsWhatGitMerges(int seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        createFiles();
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<String> submitted = new ArrayList<>();
            for (int index = random.nextInt(2, 5); index > 0; index--) {
                String branch = "c" + round + "-" + index;
                createBranch(branch, random);
                submitBranch(branch, submitted);
            }
            if (random.nextInt(3) == 0) {
                editLine("main", "main", "direct " + round, random);
                mainlineCommits.add(remote.resolveRevision("main"));
                queue.runLander();
                queue.runBuilds();
            }
            resolveChanges(submitted);
        }
        assertThat(remote.listLandedChangeIds()).hasSizeGreaterThan(ROUND_COUNT / 2);
    }

    /** Each round builds every change on all its dependencies, and reorders the queue between such builds. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void landsWhatWasBuiltAfterMovesAndHolds(int seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        createFiles();
        for (int round = 0; round < REORDERING_ROUND_COUNT; round++) {
            // The limit on moves does not apply during a pause.
            queue.applyCommand(new Control.PauseLanding("reordering", "ada", false));
            List<String> submitted = new ArrayList<>();
            for (int index = 0; index < REORDERED_CHANGE_COUNT; index++) {
                String branch = "c" + round + "-" + index;
                if (random.nextInt(3) == 0) {
                    createBranch(branch, random);
                } else {
                    remote.createBranch(branch, Map.of("z/log-" + round + ".txt", branch + "\n"));
                }
                submitBranch(branch, submitted);
            }
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                buildChangesWithoutPass();
                reorderChange(random);
            }
            queue.applyCommand(new Control.ResumeLanding("ada"));
            resolveChanges(submitted);
        }
        assertThat(remote.listLandedChangeIds()).hasSizeGreaterThan(REORDERING_ROUND_COUNT);
    }

    private void submitBranch(String branch, List<String> submitted) throws IOException {
        branches.submitBranch(branch);
        if (queue.getChange(branch) == null) {
            checkVerdict(branch, remote.resolveRevision("main"));
        } else {
            submitted.add(branch);
            startPoints.add(branch);
        }
    }

    private void buildChangesWithoutPass() throws IOException {
        queue.runBuilds(queue.getView().getPendingChanges().stream()
                .filter(change -> VerdictRules.findEligiblePass(change) == null)
                .map(change -> change.getId().value())
                .toArray(String[]::new));
    }

    private void reorderChange(RandomGenerator random) {
        List<PendingChange> changes = List.copyOf(queue.getView().getPendingChanges());
        PendingChange change = changes.get(random.nextInt(changes.size()));
        if (random.nextInt(3) == 0) {
            queue.holdAndRelease(change.getId().value());
        } else {
            queue.applyCommand(new Control.SetChangeUrgent(change.getId(), !change.isUrgent(), "ada"));
        }
    }

    private void createFiles() throws IOException {
        Map<String, String> files = new HashMap<>(
                Map.of(".gitattributes", "*.lock merge=binary\n", "z/.gitattributes", "*.txt merge=union\n"));
        for (String path : List.of("x/a.txt", "x/b.txt", "y/c.txt", "y/d.lock", "z/e.txt")) {
            files.put(
                    path,
                    IntStream.range(0, LINE_COUNT)
                            .mapToObj(line -> path + " " + line + "\n")
                            .collect(Collectors.joining()));
        }
        remote.pushToMainline(files);
        mainlineCommits.add(remote.pushToMainline(Map.of()));
        queue.runLander();
        queue.runBuilds();
    }

    private void createBranch(String branch, RandomGenerator random) throws IOException {
        String startPoint = pickRecent(mainlineCommits, random);
        if (!startPoints.isEmpty() && random.nextInt(3) == 0) {
            startPoint = pickRecent(startPoints, random);
            stackedBranches.add(branch);
        } else if (random.nextInt(3) == 0) {
            branches.pushEdit(branch, "main", "revert", "--no-commit", startPoint);
            return;
        } else if (random.nextInt(3) == 0) {
            branches.pushEdit(branch, startPoint + "^", "cherry-pick", "--no-commit", startPoint);
            startPoint = branch;
        }
        if (random.nextInt(5) == 0) {
            String path = pickFile(startPoint, random);
            branches.pushEdit(
                    branch,
                    startPoint,
                    "mv",
                    path,
                    TARGETS.get(random.nextInt(3)) + "/" + branch + path.substring(path.indexOf('.')));
        } else {
            editLine(branch, startPoint, random.nextInt(10) == 0 ? "defect" : branch, random);
        }
    }

    private void editLine(String branch, String startPoint, String text, RandomGenerator random) throws IOException {
        Path file = remote.getCloneDirectory().resolve(pickFile(startPoint, random));
        remote.checkOutRevision(startPoint);
        List<String> lines = Files.readAllLines(file);
        lines.set(random.nextInt(lines.size()), text);
        Files.write(file, lines);
        remote.commitAndPush(branch, "Edit on " + branch);
    }

    private String pickFile(String revision, RandomGenerator random) throws IOException {
        List<String> paths = remote.getRemoteGit()
                .runCommand("ls-tree", "-r", "--name-only", revision)
                .output()
                .lines()
                .filter(path -> path.matches(".*\\.(txt|lock)"))
                .toList();
        return paths.get(random.nextInt(paths.size()));
    }

    private static String pickRecent(List<String> values, RandomGenerator random) {
        return values.get(random.nextInt(Math.max(0, values.size() - 4), values.size()));
    }

    /** Builds one change at a time, and checks the verdicts after each step, so that each belongs to a known commit. */
    private void resolveChanges(List<String> pending) throws IOException {
        checkNewVerdicts(pending);
        while (!pending.isEmpty()) {
            String id = queue.getView()
                    .getPendingChanges()
                    .iterator()
                    .next()
                    .getId()
                    .value();
            if (VerdictRules.findEligiblePass(queue.getChange(id)) == null) {
                queue.runBuilds(id);
            }
            if (queue.getChange(id) != null && VerdictRules.findEligiblePass(queue.getChange(id)) == null) {
                assertThat(hasDefect(id))
                        .as("the build of %s failed for its own defect", id)
                        .isTrue();
                queue.cancelChange(id);
            }
            do {
                checkNewVerdicts(pending);
            } while (runLanderStep());
        }
    }

    /** Returns whether the lander has further work. */
    private boolean runLanderStep() {
        Lander.StepResult result = queue.runStep();
        assertThat(result).isNotEqualTo(Lander.StepResult.BACK_OFF);
        return result != Lander.StepResult.WAIT_FOR_EVENT;
    }

    private void checkNewVerdicts(List<String> pending) throws IOException {
        for (String branch : List.copyOf(pending)) {
            if (queue.getChange(branch) == null) {
                pending.remove(branch);
                checkVerdict(
                        branch,
                        remote.resolveRevision(
                                queue.getVerdict(branch) instanceof Verdict.Landed landed
                                        ? landed.commit() + "^"
                                        : "main"));
            }
        }
    }

    private void checkVerdict(String branch, String mainline) throws IOException {
        Optional<String> expectedTree = mergeInClone(branch, mainline);
        Verdict verdict = queue.getVerdict(branch);
        if (verdict instanceof Verdict.Landed landed) {
            String tree = remote.resolveRevision(landed.commit() + "^{tree}");
            // Git merges the squashed parent again, which duplicates lines or undoes a revert. A stacked branch has one
            // own commit.
            if (stackedBranches.contains(branch) && !expectedTree.equals(Optional.of(tree))) {
                expectedTree = applyInClone(mainline, "cherry-pick", "--no-commit", remote.resolveRevision(branch));
            }
            assertThat(expectedTree).as("the tree of %s", branch).contains(tree);
            queue.assertLandedAsBuilt(branch);
            assertThat(hasDefect(landed.commit()))
                    .as("%s landed a defect", branch)
                    .isFalse();

            assertThat(remote.getRemoteGit()
                            .runCommand("diff-tree", "--name-only", mainline, landed.commit())
                            .output()
                            .lines())
                    .as("the targets that %s modified", branch)
                    .allMatch(getSpec(branch)::affectsTarget);
            mainlineCommits.add(landed.commit());
            return;
        }
        startPoints.remove(branch);
        if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.EMPTY_DIFF) {
            assertThat(expectedTree)
                    .as("the empty diff of %s", branch)
                    .contains(remote.resolveRevision(mainline + "^{tree}"));
        } else if (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.MERGE_CONFLICT) {
            // After a revert, a rebase of the last commit alone could omit reverted content.
            if (getSpec(branch).parent() == null
                    && !remote.getRemoteGit()
                            .runCommand("rev-list", "--grep=revert", branch + ".." + mainline)
                            .output()
                            .isEmpty()) {
                expectedTree = applyInClone(mainline, "merge", "--squash", remote.resolveRevision(branch));
            }
            assertThat(expectedTree).as("%s: %s", branch, failed.message()).isEmpty();
        }
    }

    /**
     * Returns empty for a conflict. A branch is rebased instead if it was submitted without its pending parent's content, or
     * conflicts with its squashed parent.
     */
    private Optional<String> mergeInClone(String branch, String mainline) throws IOException {
        String commit = remote.resolveRevision(branch);
        Optional<String> tree = getSpec(branch).parent() == null
                ? applyInClone(mainline, "merge", "--squash", commit)
                : Optional.empty();
        return tree.isEmpty() && stackedBranches.contains(branch)
                ? applyInClone(mainline, "cherry-pick", "--no-commit", commit)
                : tree;
    }

    private ChangeSpec getSpec(String branch) {
        return queue.history.findChange(new ChangeId(branch)).outcome().spec();
    }

    private Optional<String> applyInClone(String mainline, String... arguments) throws IOException {
        remote.checkOutRevision(mainline);
        return clone.runUnchecked("", List.of(arguments)).exitStatus() == 0
                ? Optional.of(clone.runCommand("write-tree").getFirstLine())
                : Optional.empty();
    }

    private boolean hasDefect(String revision) throws IOException {
        return remote.getRemoteGit()
                        .runUnchecked("", List.of("grep", "--quiet", "defect", revision))
                        .exitStatus()
                == 0;
    }
}
