package io.mergeq.git.landing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.io.Files;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.TemporaryDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes commits that a working hook is likely to accept. Each repeats the author and message of the tip, and adds one new blob,
 * because a hook whose scanner is down may still accept a commit that gives it nothing to scan.
 *
 * <p>Paths keep git's quoting, which is ASCII, so one that is not UTF-8 keeps its bytes.
 */
final class HookProbes {
    private static final int MAX_SAMPLE_COUNT = 4;
    private static final int SEARCHED_COMMIT_COUNT = 200;
    private static final int MAX_SAMPLE_BYTES = 64 * 1024;

    /** Matches a regular file in the output of {@code git log --raw}. */
    private static final Pattern RAW_ENTRY =
            Pattern.compile(":\\d+ 100\\d+ \\w+ (?<blob>\\w+) \\w\t(?<directory>\"?(?:.*/)?)(?<name>.+)");

    /** A file of a commit. {@code directory} is empty or ends with a slash, apart from git's opening quote. */
    record Sample(String blob, String directory, String name) {}

    private final Mirror mirror;
    private final CommitWriter writer;

    HookProbes(Mirror mirror, CommitOptions options) {
        this.mirror = mirror;
        this.writer = new CommitWriter(mirror, options);
    }

    /** Writes a commit on {@code tipCommit} that adds a small file to the root directory. */
    String writeProbe(String tipCommit, long commitTimeS) throws GitException {
        return writeCommit(tipCommit, commitTimeS, "mergeq-hook-check.txt", "A probe of the hooks.\n");
    }

    /** Writes commits on {@code tipCommit} that each add a copy of a small one of {@code samples}, of another directory, with one more newline. */
    List<String> writeCopies(String tipCommit, long commitTimeS, List<Sample> samples) throws GitException {
        List<String> commits = new ArrayList<>();
        Set<String> directories = new HashSet<>();
        for (Sample sample : samples) {
            if (directories.size() < MAX_SAMPLE_COUNT
                    && directories.add(sample.directory())
                    && isSmall(sample.blob())) {
                String content = mirror.getGit()
                        .runCommand("cat-file", "blob", sample.blob())
                        .output();
                String path = sample.directory() + "mergeq_hook_check_" + sample.name();
                commits.add(writeCommit(tipCommit, commitTimeS, path, content + "\n"));
            }
        }
        return commits;
    }

    /** Returns the files that the latest commits of {@code range} added or modified, by extension and newest first. */
    ListMultimap<String, Sample> readSamples(String range) throws GitException {
        Matcher entry = RAW_ENTRY.matcher(mirror.getGit()
                .runCommand(
                        "-c",
                        "core.quotePath=true",
                        "log",
                        "--first-parent",
                        "--max-count=" + SEARCHED_COMMIT_COUNT,
                        "--format=",
                        "--raw",
                        "--no-abbrev",
                        "--no-renames",
                        "--diff-filter=AM",
                        range)
                .output());
        ListMultimap<String, Sample> samples =
                MultimapBuilder.treeKeys().arrayListValues().build();
        while (entry.find()) {
            String name = entry.group("name");
            samples.put(
                    Files.getFileExtension(name.replace("\"", "")),
                    new Sample(entry.group("blob"), entry.group("directory"), name));
        }
        return samples;
    }

    private boolean isSmall(String blob) throws GitException {
        return Long.parseLong(mirror.getGit().runCommand("cat-file", "-s", blob).getFirstLine()) <= MAX_SAMPLE_BYTES;
    }

    private String writeCommit(String tipCommit, long commitTimeS, String path, String content) throws GitException {
        List<String> tip = mirror.getGit()
                .runCommand("log", "-1", "-z", "--format=%an <%ae>%x00%B", tipCommit)
                .splitFields();
        String author = tip.get(0) + " " + commitTimeS + " +0000";
        return writer.writeCommit(
                addFile(tipCommit, path, content), List.of(tipCommit), author, commitTimeS, tip.get(1));
    }

    /** Returns the tree of {@code commit} with one more file. */
    private String addFile(String commit, String path, String content) throws GitException {
        try (TemporaryDirectory directory = TemporaryDirectory.create("mergeq-probe")) {
            Git git = mirror.getGit()
                    .withVariable(
                            "GIT_INDEX_FILE", directory.path().resolve("index").toString());
            String blob =
                    git.runWithInput(content, "hash-object", "-w", "--stdin").getFirstLine();
            git.runCommand("read-tree", commit);
            git.runWithInput("100644 " + blob + "\t" + path + "\n", "update-index", "--index-info");
            return git.runCommand("write-tree").getFirstLine();
        } catch (IOException e) {
            throw new GitException("cannot write a probe of the hooks: " + e.getMessage());
        }
    }
}
