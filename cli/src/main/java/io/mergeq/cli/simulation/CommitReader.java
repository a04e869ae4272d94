package io.mergeq.cli.simulation;

import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.simulator.generator.ImportedCommit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the first-parent history of a repository, in which a merged branch is one commit. */
final class CommitReader {
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final int SHORT_ID_LENGTH = 16;
    private static final int MIN_PAGE_SIZE = 200;

    /** Git stops at a commit whose blobs are missing. After this many stops, the remaining sizes stay unknown. */
    private static final int MAX_SIZE_FAILURES = 100;

    private static final Pattern SHORT_STAT = Pattern.compile("(?m)^(\\p{XDigit}{40,})\\s+\\d+ files? changed(.*)$");
    private static final Pattern NUMBER = Pattern.compile("\\d+");

    private final Git git;
    private final Predicate<String> isExcludedPath;

    CommitReader(Path repository, Predicate<String> isExcludedPath) {
        // A partial clone would otherwise download the blobs of each commit in a request of its own.
        this.git = new Git(repository).withTimeout(TIMEOUT).withVariable("GIT_ALLOW_PROTOCOL", "");
        this.isExcludedPath = isExcludedPath;
    }

    /** Returns the last {@code maxCount} commits up to {@code revision} that change an included path, oldest first. */
    List<ImportedCommit> readCommits(String revision, int maxCount) throws GitException {
        List<ImportedCommit> commits = new ArrayList<>();
        int skipCount = 0;
        while (commits.size() < maxCount) {
            List<ImportedCommit> page =
                    readPage(revision, skipCount, Math.max(MIN_PAGE_SIZE, maxCount - commits.size()));
            if (page.isEmpty()) {
                break;
            }
            skipCount += page.size();
            commits.addAll(page.stream()
                    .filter(commit -> !commit.paths().isEmpty())
                    .limit(maxCount - commits.size())
                    .toList());
        }
        Collections.reverse(commits);
        Map<String, OptionalInt> sizes =
                readSizes(commits.stream().map(ImportedCommit::id).toList());
        return commits.stream()
                .map(commit -> new ImportedCommit(
                        commit.id().substring(0, SHORT_ID_LENGTH),
                        commit.committedAtS(),
                        commit.author(),
                        commit.paths(),
                        sizes.getOrDefault(commit.id(), OptionalInt.empty())))
                .toList();
    }

    private List<ImportedCommit> readPage(String revision, int skipCount, int pageSize) throws GitException {
        List<String> fields = git.runCommand(
                        "log",
                        "-z",
                        "--first-parent",
                        "--no-renames",
                        "--name-only",
                        "--format=%x00%H%x00%ct%x00%aN",
                        "--skip=" + skipCount,
                        "--max-count=" + pageSize,
                        "--end-of-options",
                        revision,
                        "--")
                .splitFields();
        // A commit is an empty field, its id, time and author, and its paths, of which the first follows a newline.
        List<ImportedCommit> commits = new ArrayList<>();
        int index = 0;
        while (index < fields.size()) {
            List<String> header = fields.subList(index + 1, index + 4);
            List<String> paths = new ArrayList<>();
            for (index += 4; index < fields.size() && !fields.get(index).isEmpty(); index++) {
                paths.add(fields.get(index).substring(paths.isEmpty() ? 1 : 0));
            }
            paths.removeIf(isExcludedPath);
            String author = header.get(2).isBlank() ? "unknown" : header.get(2);
            commits.add(new ImportedCommit(
                    header.get(0),
                    header.get(1).isEmpty() ? 0 : Long.parseLong(header.get(1)),
                    author,
                    paths,
                    OptionalInt.empty()));
        }
        return commits;
    }

    /** Returns the inserted plus deleted lines of each commit whose blobs the repository has. */
    private Map<String, OptionalInt> readSizes(List<String> commitIds) throws GitException {
        Map<String, OptionalInt> sizes = new HashMap<>();
        List<String> remainingIds = commitIds;
        for (int failureCount = 0; failureCount < MAX_SIZE_FAILURES && !remainingIds.isEmpty(); failureCount++) {
            String output = git.runUnchecked(
                            String.join("\n", remainingIds) + "\n",
                            List.of(
                                    "log",
                                    "--no-walk=unsorted",
                                    "--stdin",
                                    "--diff-merges=first-parent",
                                    "--shortstat",
                                    "--format=%H"))
                    .output();
            for (Matcher stat = SHORT_STAT.matcher(output); stat.find(); ) {
                int lineCount = NUMBER.matcher(stat.group(2))
                        .results()
                        .mapToInt(number -> Integer.parseInt(number.group()))
                        .sum();
                sizes.put(stat.group(1), OptionalInt.of(lineCount));
            }
            remainingIds = remainingIds.stream()
                    .filter(id -> !sizes.containsKey(id))
                    .skip(1)
                    .toList();
        }
        return sizes;
    }
}
