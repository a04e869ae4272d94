package io.mergeq.coordinator.landing;

import static io.mergeq.coordinator.landing.InputOracle.TARGETS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.mergeq.coordinator.lease.TreeEdges;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * With skipping, the full build of every landed commit passes, as the {@link InputOracle} decides. Submissions, target analyses, pushes and
 * landings use real git. Each round submits changes, records many passes without landing one, disturbs the queue, and lands the rest.
 */
class PassReusePropertyTest {
    private static final int CHANGES_PER_ROUND = 3;
    private static final int MAX_LANDING_STEPS = 40;

    /** With such a file in its tree, a build runs nothing and reports every target as passed. Its change never lands. */
    private static final String FORGERY = "forgery";

    /** Such a file fails the command after its directory was reported as passed, and the failure names no target. */
    private static final String LINT_ERROR = "lint-error";

    /** A build whose targets have all passed repeats the last one. This one has no edges, so that the others can be skipped. */
    private static final String LAST_TARGET = "d";

    private static final AtomicInteger SKIPPING_LANDING_COUNT = new AtomicInteger();

    private enum Event {
        NONE,
        DIRECT_PUSH,
        FORCE_PUSH,
        NEW_EDGE,
        JOINT_EDGE,
        PUSHED_EDGE,
        ALL_TARGETS,
        NEW_COMMAND,
        BREAKAGE,
        BREAKAGE_AFTER_REUSE,
        FORGERY,
        LINT_ERROR,
        MOVE
    }

    private final LandingFixture queue;
    private final BranchFixture branches;
    private final InputOracle oracle = new InputOracle();
    private final Map<ChangeId, Set<String>> pathsByChange = new HashMap<>();
    private final Map<String, Set<String>> treesByCommit = new HashMap<>();
    private final Set<ChangeId> checkedChanges = new HashSet<>();
    private RandomGenerator random;
    private PassReuse mode;
    private String command = "make";
    private double flakeProbability;
    private int serial;

    /** Whether builds flake, and changes are cancelled at random. Either often hides a wrong pass, so the first round has neither. */
    private boolean isNoisy;

    PassReusePropertyTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        queue.targetCommand = Optional.of(InputOracle.TARGET_COMMAND);
        queue.replaceLeader();
        queue.executor = this::executeRun;
        branches = new BranchFixture(queue);
    }

    @AfterAll
    static void checkCoverage() {
        assertThat(SKIPPING_LANDING_COUNT).hasValueGreaterThan(0);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(
                Integer.getInteger("mergeq.firstReuseSeed", 1),
                Integer.getInteger("mergeq.reuseSeeds", Event.values().length));
    }

    /** The first round of consecutive seeds has each event in turn. The second starts from the graph that the first has left. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void fullBuildOfEveryLandedCommitPasses(int seed) throws IOException {
        random = new SplittableRandom(seed);
        Event firstEvent = Event.values()[seed % Event.values().length];
        mode = firstEvent != Event.FORGERY && random.nextInt(3) == 0 ? PassReuse.TRUSTED : PassReuse.STRICT;
        applySettings();
        runRound(firstEvent);
        isNoisy = true;
        runRound(drawElement(List.of(Event.values())));
    }

    private void runRound(Event event) throws IOException {
        int userIndex = random.nextInt(TARGETS.size() - 2);
        String user = TARGETS.get(userIndex);
        String used = TARGETS.get(random.nextInt(userIndex + 1, TARGETS.size() - 1));
        String edge = user + "/uses-" + used;
        String export = used + "/exported";
        switch (event) {
            case FORCE_PUSH -> pushPaths(createPath(user), createPath(used));
            case NEW_EDGE, PUSHED_EDGE -> {
                pushPaths(export, createPath(used));
                submitPaths(createPath(used));
                if (event == Event.NEW_EDGE) {
                    submitPaths(edge, createPath(user));
                }
            }
            case JOINT_EDGE -> {
                submitPaths(export, createPath(used));
                submitPaths(edge, createPath(user), createPath(LAST_TARGET));
            }
            case ALL_TARGETS -> submitPaths("settings" + serial++);
            case FORGERY -> submitPaths(used + "/" + (mode == PassReuse.STRICT ? FORGERY : "file") + serial++);
            case LINT_ERROR -> submitPaths(user + "/" + LINT_ERROR + serial++, createPath(LAST_TARGET));
            default -> {}
        }
        for (int count = random.nextInt(2); count < CHANGES_PER_ROUND; count++) {
            submitPaths(
                    createPath(drawElement(List.of(user, used))),
                    createPath(drawElement(TARGETS)),
                    createPath(LAST_TARGET));
        }
        recordPasses();
        if (event == Event.BREAKAGE_AFTER_REUSE || (isNoisy && random.nextBoolean())) {
            fundPaths();
        }
        disturbQueue(event, user, edge);
        landChanges();
    }

    /** Runs probes with random dependencies, and random paths that flake. Without noise, one probe has only the dependencies that void it. */
    private void recordPasses() throws IOException {
        for (PendingChange change : listBuildableChanges()) {
            for (int count = isNoisy ? random.nextInt(1, 4) : 1; count > 0; count--) {
                boolean isProbe = !isNoisy || random.nextBoolean();
                List<ChangeId> ids = change.getDependencies().stream()
                        .filter(dependency -> isNoisy
                                ? random.nextBoolean()
                                : hasFile(pathsByChange.get(dependency.getId()), FORGERY)
                                        || dependency.getSpec().affectsAllTargets())
                        .map(PendingChange::getId)
                        .toList();
                queue.applyCommand(
                        isProbe
                                ? Command.FundBuild.createProbe(change.getId(), ids)
                                : new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, ids));
                flakeProbability = isProbe ? 0 : 1;
                queue.runBuilds();
            }
        }
        flakeProbability = isNoisy ? 0.2 : 0;
    }

    private void disturbQueue(Event event, String target, String edge) throws IOException {
        switch (event) {
            case DIRECT_PUSH -> pushPaths(createPath(target), createPath(drawElement(TARGETS)));
            case PUSHED_EDGE -> pushPaths(edge, createPath(target));
            case FORCE_PUSH -> {
                // The pending branches start before the removed commit.
                String parent = queue.remote.resolveRevision("main^");
                String commit = queue.remote
                        .createBranch(
                                "rewrite" + serial++,
                                parent,
                                Maps.toMap(
                                        TARGETS.stream().map(this::createPath).toList(), path -> path))
                        .commit();
                queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", commit);
                runLander();
            }
            case JOINT_EDGE -> {
                queue.applyCommand(
                        new Command.FundBuild(listBuildableChanges().get(0).getId(), BuildKind.SPECULATIVE, List.of()));
                queue.runBuilds();
                runLander();
            }
            case NEW_COMMAND -> {
                command = "make " + serial++;
                applySettings();
            }
            case BREAKAGE, BREAKAGE_AFTER_REUSE -> {
                TARGETS.forEach(this::breakTarget);
                queue.runBuilds();
            }
            case MOVE ->
                queue.applyCommand(new Control.SetChangeUrgent(
                        drawElement(listBuildableChanges()).getId(), true, "admin"));
            default -> {}
        }
    }

    /** Its cause ends at once, so the next check passes. */
    private void breakTarget(String target) {
        queue.executeWithoutLeader(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of(target), ChangeId.MAINLINE, LandingFixture.SESSION, null));
        BuildId check = new BuildId(queue.getView().getLastBuildId());
        queue.executeWithoutLeader(new Command.FinishBuild(
                check, LandingFixture.SESSION, new BuildReport(BuildResult.FAILED, List.of(target), "")));
        queue.executeWithoutLeader(new AttributionCommand.DeclareMainlineFault(check, true));
        oracle.voidPasses(target, check.value());
    }

    private void landChanges() throws IOException {
        for (int step = 0; step < MAX_LANDING_STEPS && queue.getView().countPendingAndHeldChanges() > 0; step++) {
            for (PendingChange change : List.copyOf(queue.getView().getPendingChanges())) {
                if (hasFile(pathsByChange.get(change.getId()), FORGERY)
                        || (isNoisy && random.nextInt(10) == 0)
                        || (step > 1 && hasFile(pathsByChange.get(change.getId()), LINT_ERROR))) {
                    queue.cancelChange(change.getId().value());
                }
            }
            fundPaths();
            queue.runBuilds();
            runLander();
        }
        assertThat(queue.getView().getPendingAndHeldChanges()).isEmpty();
    }

    /** Funds the oldest change and a few others, so that landings happen between a pass and its reuse. */
    private void fundPaths() {
        List<PendingChange> changes = listBuildableChanges();
        changes.stream()
                .filter(change -> VerdictRules.findEligiblePass(change) == null
                        && (change == changes.get(0) || random.nextInt(3) == 0))
                .forEach(change ->
                        queue.applyCommand(new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of())));
    }

    private void runLander() throws IOException {
        queue.runLander();
        for (FinalChange change : queue.history.getChanges()) {
            ChangeOutcome outcome = change.outcome();
            if (checkedChanges.add(outcome.spec().id()) && outcome.verdict() instanceof Verdict.Landed landed) {
                oracle.checkLanding(
                        landed.build(), command, readTree(landed.commit() + "^"), readTree(landed.commit()));
                if (outcome.builds().stream()
                        .anyMatch(build -> build.spec().id().equals(landed.build())
                                && build.spec().skipsTargets())) {
                    SKIPPING_LANDING_COUNT.incrementAndGet();
                }
                if (outcome.spec().affectsAllTargets()) {
                    TARGETS.forEach(
                            target -> oracle.voidPasses(target, queue.getView().getLastBuildId()));
                }
            }
        }
    }

    private BuildReport executeRun(Run run) throws IOException {
        BuildRequest request = queue.machine.createBuildRequest(run);
        if (request.kind() == BuildKind.MAINLINE_CHECK) {
            return BuildReport.of(BuildResult.PASSED);
        }
        Set<String> tree = new HashSet<>(readTree(request.mainlineCommit()));
        request.changes().forEach(change -> tree.addAll(pathsByChange.get(change.id())));
        List<String> targets = request.targets().contains(ChangeSpec.ALL_TARGETS) ? TARGETS : request.targets();
        List<String> flakyTargets = random.nextDouble() < flakeProbability ? List.of(drawElement(targets)) : List.of();
        List<String> passedTargets = TargetSet.computeDifference(targets, flakyTargets);
        boolean hasLintError = false;
        for (String target : hasFile(tree, FORGERY) ? List.<String>of() : passedTargets) {
            if (tree.stream().anyMatch(path -> path.startsWith(target + "/" + LINT_ERROR))) {
                hasLintError = true;
            } else {
                oracle.recordPass(request.id(), target, request.source().command(), tree);
            }
        }
        BuildReport report = new BuildReport(
                        hasLintError || !flakyTargets.isEmpty() ? BuildResult.FAILED : BuildResult.PASSED,
                        hasLintError ? List.of() : flakyTargets,
                        "")
                .withTestResults(new TestResults(List.of(), passedTargets, true, true));
        return TreeEdges.findEdges(
                        run.findBuild().getSpec(), queue.getView(), queue.machine.getSubmissions(QueueName.DEFAULT))
                .removeAffectedPasses(report);
    }

    private void applySettings() {
        QueueOverrides overrides = new QueueOverrides(null, null, command, null, mode);
        assertThat(queue.applyCommand(new Control.SetQueue(
                        QueueName.DEFAULT, QueueSettings.INITIAL.withOverrides(overrides), "admin")))
                .isNull();
    }

    private void submitPaths(String... paths) throws IOException {
        String id = "change" + serial++;
        String root = queue.remote
                .getRemoteGit()
                .runCommand("rev-list", "--max-parents=0", "main")
                .getFirstLine();
        pathsByChange.put(new ChangeId(id), Set.of(paths));
        branches.submitNewBranch(id, root, Maps.toMap(List.of(paths), path -> path));
    }

    private void pushPaths(String... paths) throws IOException {
        queue.remote.pushToMainline(Maps.toMap(List.of(paths), path -> path));
        runLander();
    }

    private Set<String> readTree(String revision) throws IOException {
        if (!treesByCommit.containsKey(revision)) {
            treesByCommit.put(
                    revision,
                    Set.copyOf(queue.remote
                            .getRemoteGit()
                            .runCommand("ls-tree", "-r", "-z", "--name-only", revision)
                            .splitFields()));
        }
        return treesByCommit.get(revision);
    }

    private List<PendingChange> listBuildableChanges() {
        return queue.getView().getPendingChanges().stream()
                .filter(change -> !hasFile(pathsByChange.get(change.getId()), FORGERY))
                .toList();
    }

    private String createPath(String target) {
        return target + "/file" + serial++;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static boolean hasFile(Set<String> paths, String name) {
        return paths.stream().anyMatch(path -> path.contains("/" + name));
    }
}
