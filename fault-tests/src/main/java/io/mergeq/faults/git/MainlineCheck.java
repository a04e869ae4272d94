package io.mergeq.faults.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.api.ChangeState;
import io.mergeq.git.Git;
import io.mergeq.verification.cluster.CheckResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the mainline of a {@link PlantedRepository} in a clone of its own, without asking the cluster. */
public final class MainlineCheck {
    /** Prints each commit at which a module fails. */
    private static final String BUILD_EVERY_COMMIT = """
            for commit; do
              git checkout -q --detach "$commit" && sh check.sh m* >/dev/null || echo "$commit"
            done""";

    private final PlantedRepository repository;
    private final Path cloneDirectory;
    private final Git clone;

    public MainlineCheck(PlantedRepository repository, Path cloneDirectory) {
        this.repository = repository;
        this.cloneDirectory = cloneDirectory;
        this.clone = new Git(cloneDirectory);
    }

    public List<CheckResult> checkMainline() throws IOException {
        Files.createDirectories(cloneDirectory);
        clone.runCommand("clone", "--quiet", "--shared", repository.directory().toString(), ".");
        List<String> commits = listLines("rev-list", "--min-parents=1", PlantedRepository.MAINLINE);
        return List.of(
                CheckResult.ofViolations(
                        "linear",
                        "git",
                        "the history has no merge commit",
                        listLines("rev-list", "--merges", PlantedRepository.MAINLINE)),
                CheckResult.ofViolations(
                        "commits",
                        "git",
                        "each good change, and no other, has exactly one commit, with only its own files",
                        findWrongCommits(commits)),
                CheckResult.ofViolations(
                        "builds",
                        "git",
                        "the build passes at each of " + commits.size() + " commits",
                        findFailingCommits(commits)));
    }

    private List<String> findWrongCommits(List<String> commits) throws IOException {
        Map<String, Set<String>> expectedPaths = new TreeMap<>();
        repository.branches().stream()
                .filter(branch -> branch.expectedState() == ChangeState.LANDED)
                .forEach(branch ->
                        expectedPaths.put(branch.name(), branch.files().keySet()));
        List<String> violations = new ArrayList<>();
        for (String commit : commits) {
            String id = clone.runCommand("log", "-1", "--format=%(trailers:key=Mergeq-Change-Id,valueonly)", commit)
                    .getFirstLine();
            List<String> paths = clone.runCommand("diff-tree", "-r", "-z", "--name-only", commit + "^", commit)
                    .splitFields();
            if (!Set.copyOf(paths).equals(expectedPaths.remove(id))) {
                violations.add("commit " + commit + " of " + id + " is unexpected");
            }
        }
        expectedPaths.keySet().forEach(id -> violations.add(id + " is missing"));
        return violations;
    }

    private List<String> findFailingCommits(List<String> commits) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", BUILD_EVERY_COMMIT, "sh"));
        command.addAll(commits);
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(cloneDirectory.toFile()).redirectErrorStream(true);
        builder.environment().keySet().retainAll(Set.of("PATH"));
        try (BufferedReader output = builder.start().inputReader(UTF_8)) {
            return output.lines().toList();
        }
    }

    private List<String> listLines(String... arguments) throws IOException {
        return clone.runCommand(arguments).output().lines().toList();
    }
}
