package io.mergeq.git.landing;

import io.mergeq.config.ConfigException;
import io.mergeq.config.Values;
import io.mergeq.config.YamlSection;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads the required jobs of commits. Not thread-safe. */
public final class JobFile {
    public static final String PATH = ".mergeq/jobs.yaml";

    private static final String FORMAT = "mergeq-jobs/1";
    private static final int MAX_FILE_BYTES = 64 << 10;
    private static final int MAX_JOB_COUNT = 32;

    private final Git git;
    private final JobTargets targets;

    /** The declared jobs of the latest tip and of the commits on it that keep the file, so that a landing need not read it. */
    private final Map<String, List<RequiredJob>> jobsByCommit = new HashMap<>();

    private String latestTip = "";
    private List<RequiredJob> latestJobs = List.of();

    public JobFile(Git git, JobTargets targets) {
        this.git = git;
        this.targets = targets;
    }

    /** Throws a {@link ConfigException} with the line and the field if {@code text} is invalid. */
    private static List<RequiredJob> parseJobs(String text, Predicate<String> isKnownPattern) {
        Set<String> names = new HashSet<>();
        return YamlSection.readText(
                PATH,
                text,
                FORMAT,
                file -> file.requireSections("jobs", job -> {
                    String name = job.requireValue("name", Values::parseName);
                    if (!names.add(name)) {
                        throw job.createFieldError("name", "'" + name + "' is the name of an earlier job");
                    } else if (names.size() > MAX_JOB_COUNT) {
                        throw file.createFieldError("jobs", "must have at most " + MAX_JOB_COUNT + " elements");
                    }
                    return new RequiredJob(
                            name,
                            job.requireValue("command", Values::parseScript),
                            readSet(job, "labels", Values::parseName),
                            readSet(job, "targets", pattern -> parsePattern(pattern, isKnownPattern)));
                }));
    }

    /** Returns no jobs if the mainline's {@code tip} lacks the file, and throws a {@link ConfigException} if the file is invalid. */
    public List<RequiredJob> readJobs(String tip) throws GitException {
        if (!tip.equals(latestTip)) {
            latestJobs = targets.widenJobs(tip, readDeclaredJobs(tip));
            latestTip = tip;
        }
        return latestJobs;
    }

    /** Like {@link #readJobs}, without comparing the jobs with the target graph. */
    public List<RequiredJob> readDeclaredJobs(String tip) throws GitException {
        List<RequiredJob> jobs = jobsByCommit.get(tip);
        if (jobs == null) {
            jobs = loadJobs(git, tip, pattern -> true);
        }
        jobsByCommit.clear();
        jobsByCommit.put(tip, jobs);
        return jobs;
    }

    /** Throws a {@link ConfigException} if the file of {@code commit} is invalid, or names a target that {@code commit} lacks. */
    public void validateJobs(String commit) throws GitException {
        Optional<Predicate<String>> isKnownPattern =
                targets.loadPatternTest(commit, loadJobs(git, commit, pattern -> true));
        if (isKnownPattern.isPresent()) {
            loadJobs(git, commit, isKnownPattern.get());
        }
    }

    /** Returns how many leading {@code commits} on {@code tip} leave the file as it is. */
    public int countCommitsBeforeEdit(String tip, List<String> commits) throws GitException {
        if (commits.isEmpty()) {
            return 0;
        }
        List<RequiredJob> jobs = jobsByCommit.get(tip);
        String editingCommits = git.runCommand(
                        "rev-list", "--first-parent", tip + ".." + commits.get(commits.size() - 1), "--", PATH)
                .output();
        List<String> unchanged = commits.stream()
                .takeWhile(commit -> !editingCommits.contains(commit))
                .toList();
        if (jobs != null) {
            unchanged.forEach(commit -> jobsByCommit.put(commit, jobs));
        }
        return unchanged.size();
    }

    /** Returns the declared jobs of {@code commit}, and throws a {@link ConfigException} if its file is invalid. */
    public static List<RequiredJob> loadJobs(Git git, String commit, Predicate<String> isKnownPattern)
            throws GitException {
        // Unlike cat-file, ls-tree tells an absent file from a damaged mirror.
        String entry = git.runCommand(
                        "ls-tree", "--format=%(objectmode) %(objectname) %(objectsize)", commit, "--", PATH)
                .getFirstLine();
        if (entry.isEmpty()) {
            return List.of();
        }
        String[] fields = entry.split(" ", 3);
        if (!fields[0].startsWith("100") || Long.parseLong(fields[2]) > MAX_FILE_BYTES) {
            throw new ConfigException(PATH + ": must be a regular file of at most " + MAX_FILE_BYTES + " bytes");
        }
        return parseJobs(git.runCommand("cat-file", "blob", fields[1]).output(), isKnownPattern);
    }

    private static List<String> readSet(YamlSection job, String key, Function<String, String> parser) {
        return List.copyOf(new TreeSet<>(job.findList(key, parser)));
    }

    private static String parsePattern(String text, Predicate<String> isKnownPattern) {
        if (text.substring(0, text.length() - 1).contains("*") || text.endsWith("...")) {
            throw new IllegalArgumentException(
                    "'" + text + "' must be a target's name, or its prefix followed by one *");
        } else if (!isKnownPattern.test(text)) {
            throw new IllegalArgumentException("'" + text + "' matches no target of the target graph");
        }
        return text;
    }
}
