package io.mergeq.benchmarks.worker;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.Mirror;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.TagVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A repository with 100,000 files, and new builds on it. A change edits three files, mostly in a few of 200 modules, and every
 * tenth also edits one shared file.
 */
final class SyntheticRemote {
    private static final int MODULE_COUNT = 200;
    private static final int FILES_PER_MODULE = 500;

    private final Git git;
    private final @Nullable TagVersion tagVersion;
    private final Random random = new Random();
    private long nextId = 1;

    private SyntheticRemote(Git git, @Nullable TagVersion tagVersion) {
        this.git = git;
        this.tagVersion = tagVersion;
    }

    /** Creates the repository in {@code directory}. Its tags are listed as at a submission, in {@code mirrorDirectory}. */
    static SyntheticRemote create(Path directory, Path mirrorDirectory, int tagCount, int refCount) throws IOException {
        Git git = new Git(Files.createDirectory(directory));
        git.runCommand("init", "--bare", "--initial-branch=main");
        Map<String, String> files = new HashMap<>(Map.of("shared", formatSharedFile(-1), "edited/none", ""));
        for (int index = 0; index < MODULE_COUNT * FILES_PER_MODULE; index++) {
            files.put(formatPath(index % MODULE_COUNT, index / MODULE_COUNT), index + "\n");
        }
        StringBuilder commands = new StringBuilder(formatCommit("main", "", files));
        for (int index = 0; index < tagCount; index++) {
            commands.append("tag v" + index + "\nfrom refs/heads/main\ntagger A <a@example.com> 0 +0000\ndata 0\n");
        }
        for (int index = 0; index < refCount; index++) {
            String ref = index % 2 == 0 ? "refs/heads/old/" + index : "refs/pull/" + index + "/head";
            commands.append("reset " + ref + "\nfrom refs/heads/main\n");
        }
        git.runWithInput(commands.toString(), "fast-import", "--quiet");
        git.runCommand("pack-refs", "--all");
        Mirror mirror = Mirror.open(mirrorDirectory, directory.toString());
        return new SyntheticRemote(git, mirror.getCloneRefs().readTagVersion().orElse(null));
    }

    /** Lands one commit, and returns {@code buildCount} builds on it, each of {@code changeCount} new changes. */
    List<BuildRequest> createRequests(int buildCount, int changeCount) throws IOException {
        String base = readMainline();
        git.runWithInput(
                formatCommit("main", "from " + base + "\n", Map.of("landed", nextId + "\n")), "fast-import", "--quiet");
        String mainline = readMainline();
        List<BuildRequest> requests = new ArrayList<>();
        while (requests.size() < buildCount) {
            BuildId id = new BuildId(nextId++);
            List<BuildRequest.TreeChange> changes = createChanges(id, base, changeCount);
            requests.add(new BuildRequest(id, BuildKind.SPECULATIVE, 0, List.of("all"), changes, Set.of(), mainline));
        }
        return requests;
    }

    private List<BuildRequest.TreeChange> createChanges(BuildId id, String base, int changeCount) throws IOException {
        StringBuilder commits = new StringBuilder();
        Set<String> usedPaths = new HashSet<>();
        for (int index = 0; index < changeCount; index++) {
            Map<String, String> files = new HashMap<>(Map.of("edited/" + index, id + "\n"));
            while (files.size() < 3) {
                String path = formatPath(
                        (int) (MODULE_COUNT * Math.pow(random.nextDouble(), 3)), random.nextInt(FILES_PER_MODULE));
                if (usedPaths.add(path)) {
                    files.put(path, id + "\n");
                }
            }
            if (index % 10 == 0) {
                files.put("shared", formatSharedFile(index));
            }
            commits.append(formatCommit(id + "/" + index, "from " + base + "\n", files));
        }
        git.runWithInput(commits.toString(), "fast-import", "--quiet");
        return git.runCommand("for-each-ref", "--format=%(objectname)", "refs/heads/" + id)
                .output()
                .lines()
                .map(commit -> new BuildRequest.TreeChange(
                        new ChangeId(commit),
                        new GitChange(commit, commit, List.of(base))
                                .withTagVersion(tagVersion)
                                .toPayload()))
                .toList();
    }

    private String readMainline() throws IOException {
        return git.runCommand("rev-parse", "main").getFirstLine();
    }

    private static String formatPath(int moduleIndex, int fileIndex) {
        return "m" + moduleIndex + "/d" + fileIndex / 50 + "/f" + fileIndex;
    }

    private static String formatSharedFile(int editedIndex) {
        return IntStream.range(0, 1_000)
                .mapToObj(index -> index + (index == editedIndex ? " edited\n" : "\n"))
                .collect(Collectors.joining());
    }

    private static String formatCommit(String branch, String parentLine, Map<String, String> files) {
        String message = "a\n\n" + (branch.equals("main") ? SquashedMessage.CHANGE_ID_PREFIX + "a\n" : "");
        StringBuilder commit =
                new StringBuilder("commit refs/heads/%s\ncommitter A <a@example.com> %d +0000\ndata %d\n%s%s"
                        .formatted(branch, System.currentTimeMillis() / 1_000, message.length(), message, parentLine));
        files.forEach((path, text) ->
                commit.append("M 100644 inline " + path + "\ndata " + text.length() + "\n" + text + "\n"));
        return commit.toString();
    }
}
