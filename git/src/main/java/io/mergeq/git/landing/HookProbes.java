package io.mergeq.git.landing;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
    private static final int SEARCHED_COMMIT_COUNT = 20;
    private static final int MAX_SAMPLE_BYTES = 64 * 1024;

    /** Matches a regular file in the output of {@code git log --raw}. */
    private static final Pattern RAW_ENTRY =
            Pattern.compile(":\\d+ 100\\d+ \\w+ (?<blob>\\w+) \\w\t(?<directory>\"?(?:.*/)?)(?<name>.+)");

    /** A file that the hooks have accepted. {@code copyPath} is in its directory and has its extension. */
    record Sample(String blob, String copyPath) {}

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

    /** Writes a commit on {@code tipCommit} that adds a copy of {@code sample}, with one more newline. */
    String writeCopy(String tipCommit, long commitTimeS, Sample sample) throws GitException {
        String content =
                mirror.getGit().runCommand("cat-file", "blob", sample.blob()).output();
        return writeCommit(tipCommit, commitTimeS, sample.copyPath(), content + "\n");
    }

    /** Returns the extensions of the files that the commits of {@code range} add or modify. */
    Set<String> listExtensions(String range) throws GitException {
        Set<String> extensions = new TreeSet<>();
        Matcher entry = readEntries(range);
        while (entry.find()) {
            extensions.add(getExtension(entry));
        }
        return extensions;
    }

    /** Returns small files with {@code extension} that the latest commits up to {@code tipCommit} added or modified, each of another directory. */
    List<Sample> listSamples(String tipCommit, String extension) throws GitException {
        List<Sample> samples = new ArrayList<>();
        Set<String> directories = new HashSet<>();
        Matcher entry = readEntries(tipCommit);
        while (directories.size() < MAX_SAMPLE_COUNT && entry.find()) {
            String directory = entry.group("directory");
            String blob = entry.group("blob");
            if (getExtension(entry).equals(extension) && directories.add(directory) && isSmall(blob)) {
                samples.add(new Sample(blob, directory + "mergeq_hook_check_" + entry.group("name")));
            }
        }
        return samples;
    }

    /** Returns a matcher of the files that the latest commits of {@code range} added or modified. */
    private Matcher readEntries(String range) throws GitException {
        return RAW_ENTRY.matcher(mirror.getGit()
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
    }

    private static String getExtension(Matcher entry) {
        return com.google.common.io.Files.getFileExtension(entry.group("name").replace("\"", ""));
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
        try {
            Path directory = Files.createTempDirectory("mergeq-probe");
            try {
                Git git = mirror.getGit()
                        .withVariable(
                                "GIT_INDEX_FILE", directory.resolve("index").toString());
                String blob = git.runWithInput(content, "hash-object", "-w", "--stdin")
                        .getFirstLine();
                git.runCommand("read-tree", commit);
                git.runWithInput("100644 " + blob + "\t" + path + "\n", "update-index", "--index-info");
                return git.runCommand("write-tree").getFirstLine();
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new GitException("cannot write a probe of the hooks: " + e.getMessage());
        }
    }
}
