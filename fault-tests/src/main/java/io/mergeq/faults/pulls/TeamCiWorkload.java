package io.mergeq.faults.pulls;

import io.mergeq.api.ChangeState;
import io.mergeq.faults.TaskGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Pull requests of which each edits one module, and the pipeline that tests them. */
final class TeamCiWorkload {
    private static final String CI_LINK_TEXT = "the CI's run";

    /** The first kinds of each cycle of arrivals. A conflict has two pull requests. */
    private static final List<Kind> KINDS = List.of(Kind.CORRECT, Kind.DEFECT, Kind.FLAKY, Kind.CONFLICT);

    /** The other arrivals of a cycle are correct, so about 10% of the pull requests must fail. */
    private static final int CYCLE_LENGTH = 19;

    /**
     * Only {@code ci/windows} finds defects. {@code ci/linux} fails the first run whose tree has a file {@code NAME.flaky}. A pass
     * stores the tested commit and its tree.
     */
    private static final String TEST_SCRIPT = """
            records='%s'
            sleep %s
            while [ -e "$records/blocked" ]; do sleep 0.2; done
            status=0
            case $1 in
              ci/windows) sh check.sh || status=1 ;;
              *) for file in m*/*.flaky; do
                   [ -e "$file" ] && mkdir "$records/${file##*/}" 2>/dev/null && status=1
                 done ;;
            esac
            [ $status = 0 ] || exit 1
            run=$(git log -1 --format='%%(trailers:key=Mergeq-Run,valueonly)')
            { git rev-parse HEAD; git ls-tree HEAD; } >"$records/${run%%%% *}-${1#ci/}"
            """;

    private final Path recordDirectory;
    private final Map<TestPullRequest, String> modulesByPullRequest = new ConcurrentHashMap<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    private enum Kind {
        CORRECT,
        DEFECT,
        FLAKY,
        CONFLICT
    }

    /** A commit on which every check has passed, and the lines of {@code git ls-tree} for it. */
    record Pass(String commit, List<String> treeEntries) {}

    TeamCiWorkload(Path recordDirectory) throws IOException {
        this.recordDirectory = Files.createDirectories(recordDirectory);
    }

    TestRepository createRepository(Path directory, Duration checkDuration) throws IOException {
        return new TestRepository(
                directory, Map.of("test.sh", TEST_SCRIPT.formatted(recordDirectory, checkDuration.toMillis() / 1e3)));
    }

    /** Opens {@code count} pull requests at random times, each in a task of {@code tasks} that follows it to its final state. */
    void startPullRequests(Deployment deployment, TaskGroup tasks, int count, int ratePerHour, long seed)
            throws InterruptedException {
        Random random = new Random(seed);
        int openedCount = 0;
        for (int index = 0; openedCount < count; index++) {
            Kind plannedKind = index % CYCLE_LENGTH < KINDS.size() ? KINDS.get(index % CYCLE_LENGTH) : Kind.CORRECT;
            int flakeIndex = index / CYCLE_LENGTH;
            // With one flake in each module, none follows another in the runs of one change.
            Kind kind = (plannedKind == Kind.CONFLICT && openedCount + 1 == count)
                            || (plannedKind == Kind.FLAKY && flakeIndex >= TestRepository.MODULE_COUNT)
                    ? Kind.CORRECT
                    : plannedKind;
            String module = kind == Kind.FLAKY ? "m" + flakeIndex : TestRepository.selectModule(random);
            String name = "change-" + index;
            tasks.startTask(() -> {
                try {
                    followPullRequests(deployment, kind, module, name);
                } catch (RuntimeException e) {
                    failures.add(name + " (" + kind + "): " + e.getMessage());
                }
            });
            int size = kind == Kind.CONFLICT ? 2 : 1;
            openedCount += size;
            Thread.sleep(Math.round(
                    size * random.nextExponential() * Duration.ofHours(1).toMillis() / ratePerHour));
        }
    }

    /** Returns {@code count} valid pull requests once they are queued. */
    List<TestPullRequest> queueValidPullRequests(Deployment deployment, String name, int count) {
        return IntStream.range(0, count)
                .mapToObj(index ->
                        enterQueue(deployment, "m" + index % TestRepository.MODULE_COUNT, name + "-" + index, "txt"))
                .toList();
    }

    /** A blocked check does not end by itself. */
    void setChecksBlocked(boolean isBlocked) throws IOException {
        Path file = recordDirectory.resolve("blocked");
        if (isBlocked) {
            Files.createFile(file);
        } else {
            Files.delete(file);
        }
    }

    /** Describes each pull request that has not reached its expected state. */
    List<String> listFailures() {
        return List.copyOf(failures);
    }

    Map<TestPullRequest, String> getModules() {
        return modulesByPullRequest;
    }

    /** Returns what the checks of {@code run} have recorded, and throws unless all have passed on one commit. */
    Pass readPass(String run) throws IOException {
        List<String> lines = null;
        for (String check : TestCi.CHECKS) {
            List<String> checkLines = Files.readAllLines(recordDirectory.resolve(run + check.replace("ci/", "-")));
            if (lines != null && !lines.equals(checkLines)) {
                throw new IOException("the checks of run " + run + " have tested different commits");
            }
            lines = checkLines;
        }
        return new Pass(Objects.requireNonNull(lines).get(0), lines.subList(1, lines.size()));
    }

    private void followPullRequests(Deployment deployment, Kind kind, String module, String name) {
        switch (kind) {
            case CORRECT -> enterQueue(deployment, module, name, "txt").expectMerged();
            case FLAKY -> enterQueue(deployment, module, name, "flaky").expectMerged();
            case DEFECT -> enterQueue(deployment, module, name, "defect").expectFailed(CI_LINK_TEXT);
            case CONFLICT -> {
                TestPullRequest left = enterQueue(deployment, module, name, "left");
                TestPullRequest right = enterQueue(deployment, module, name, "right");
                // After a flake of a dependency, the first may be held and overtaken.
                boolean leftLands = left.awaitFinalState() == ChangeState.LANDED;
                (leftLands ? left : right).expectMerged();
                (leftLands ? right : left).expectFailed(CI_LINK_TEXT);
            }
        }
    }

    private TestPullRequest enterQueue(Deployment deployment, String module, String name, String extension) {
        TestPullRequest pullRequest = new TestPullRequest(
                deployment,
                TestHost.WRITERS.get(Math.floorMod(name.hashCode(), TestHost.WRITERS.size())),
                name + "-" + extension,
                "main",
                deployment.getRepository().getInitialCommit(),
                Map.of(module + "/" + name + "." + extension, name + "\n"));
        modulesByPullRequest.put(pullRequest, module);
        return pullRequest.enterQueue();
    }
}
