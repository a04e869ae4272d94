package io.mergeq.faults.pulls;

import io.mergeq.faults.git.PlantedRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A repository with one module for each pull request. That either edits a source file, or makes its module depend on another. */
final class AdmissionRepository {
    static final String TARGET_COMMAND = "python3 graph.py";

    private static final String AUTHOR = TestHost.WRITERS.get(0);
    private static final String GRAPH_SCRIPT = """
            import glob, json, os, time
            while time.process_time() < %s:
                sum(range(100_000))
            names = sorted(os.path.dirname(path) for path in glob.glob("*/dependencies"))
            targets = [{"name": name, "paths": [name], "dependencies": open(name + "/dependencies").read().split()} for name in names]
            inputs = {"inputs": {"contents": ["*/dependencies"]}} if %s and "MERGEQ_ACCEPTS_INPUTS" in os.environ else {}
            print(json.dumps({"format": "mergeq-targets/1", "targets": targets, **inputs}))
            """;

    private final TestRepository clone;
    private final List<Change> changes = new ArrayList<>();
    private final Map<Change, Long> numbers = new HashMap<>();

    /** One in {@code inputInterval} arrivals edits an input, as do the burst and the urgent change. */
    record Shape(
            int arrivalCount, int inputInterval, int burstCount, int fileCount, double commandS, boolean namesInputs) {}

    /** When a change is labelled. */
    enum Phase {
        WARM_UP,
        ARRIVAL,
        BURST,
        URGENT
    }

    /** A pull request, whose branch and only target are named {@code module}. */
    record Change(String module, Phase phase, boolean editsInput) {}

    AdmissionRepository(Path directory, Shape shape) throws IOException {
        addChange(Phase.WARM_UP, false);
        for (int index = 0; index < shape.arrivalCount(); index++) {
            addChange(Phase.ARRIVAL, index % shape.inputInterval() == 0);
        }
        for (int index = 0; index < shape.burstCount(); index++) {
            addChange(Phase.BURST, true);
        }
        addChange(Phase.URGENT, true);
        Map<String, String> files = new HashMap<>(Map.of(
                "build.sh", "sleep \"$2\"\n",
                "graph.py", GRAPH_SCRIPT.formatted(shape.commandS(), shape.namesInputs() ? "True" : "False"),
                "library/dependencies", "\n"));
        for (Change change : changes) {
            files.put(change.module() + "/dependencies", "\n");
            files.put(change.module() + "/source", change.module());
        }
        for (int index = 0; index < shape.fileCount(); index++) {
            files.put("library/" + index % 100 + "/" + index, "text");
        }
        clone = new TestRepository(directory, PlantedRepository.formatCommit("main", null, files));
    }

    TestRepository getClone() {
        return clone;
    }

    List<Change> listChanges() {
        return changes;
    }

    List<Change> listChanges(Phase phase) {
        return changes.stream().filter(change -> change.phase() == phase).toList();
    }

    long getNumber(Change change) {
        return Objects.requireNonNull(numbers.get(change));
    }

    /** Opens and approves the pull requests. */
    void openPullRequests(GiteaServer server) throws IOException {
        clone.importCommits(changes.stream()
                .map(change -> PlantedRepository.formatCommit(
                        change.module(),
                        clone.getInitialCommit(),
                        Map.of(change.module() + (change.editsInput() ? "/dependencies" : "/source"), "library\n")))
                .collect(Collectors.joining()));
        server.setHooksEnabled(false, "update", "pre-receive");
        clone.runGit("push", "--quiet", server.getPushUrl(AUTHOR), "refs/heads/*");
        server.setHooksEnabled(false, "post-receive");
        for (Change change : changes) {
            long number = server.openPullRequest(AUTHOR, change.module(), "main", change.module());
            String commit = clone.runGit("rev-parse", "refs/heads/" + change.module());
            server.submitReview(number, BacklogRepository.REVIEWER, commit, true);
            server.setRequiredCheck(commit, true);
            numbers.put(change, number);
        }
        server.setHooksEnabled(true, "update", "pre-receive", "post-receive");
    }

    private void addChange(Phase phase, boolean editsInput) {
        changes.add(new Change("module" + changes.size(), phase, editsInput));
    }
}
