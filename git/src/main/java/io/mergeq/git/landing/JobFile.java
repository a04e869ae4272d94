package io.mergeq.git.landing;

import io.mergeq.config.CiConfig;
import io.mergeq.config.ConfigException;
import io.mergeq.config.Values;
import io.mergeq.config.YamlSection;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the required jobs of commits. Not thread-safe. */
public final class JobFile {
    public static final String PATH = ".mergeq/jobs.yaml";

    private static final String FORMAT = "mergeq-jobs/1";
    private static final int MAX_FILE_BYTES = 64 << 10;
    private static final int MAX_JOB_COUNT = 32;
    private static final String CI_JOB_NAME = "ci";
    private static final String BUILD_JOB_NAME = "build-command";

    private final Git git;
    private final JobTargets targets;
    private final Optional<CiConfig> ci;

    /** The declared jobs of the latest tip and of the commits on it that keep the file, so that a landing need not read it. */
    private final Map<String, List<RequiredJob>> jobsByCommit = new HashMap<>();

    private String latestTip = "";
    private List<RequiredJob> latestJobs = List.of();

    public JobFile(Git git, JobTargets targets, Optional<CiConfig> ci) {
        this.git = git;
        this.ci = ci;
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
                    return readJob(name, job, isKnownPattern);
                }));
    }

    private static RequiredJob readJob(String name, YamlSection job, Predicate<String> isKnownPattern) {
        Optional<String> command = job.findValue("command", Values::parseScript);
        List<String> checks = readSet(job, "checks", CiConfig::parseCheck);
        List<String> labels = readSet(job, "labels", Values::parseName);
        if (command.isEmpty() && checks.isEmpty()) {
            throw job.createFieldError("command", "is required, unless checks lists checks of the team's CI");
        } else if (!checks.isEmpty() && (command.isPresent() || !labels.isEmpty())) {
            throw job.createFieldError(
                    "checks", "must not be set together with command or labels, which are for workers");
        }
        return new RequiredJob(
                name,
                command.orElse(""),
                labels,
                readSet(job, "targets", pattern -> parsePattern(pattern, isKnownPattern)),
                checks);
    }

    /** Returns the jobs that the mainline's {@code tip} and the CI's settings require, and throws a {@link ConfigException} if the file is invalid. */
    public List<RequiredJob> readJobs(String tip) throws GitException {
        if (!tip.equals(latestTip)) {
            latestJobs = addConfiguredChecks(targets.widenJobs(tip, readDeclaredJobs(tip)));
            latestTip = tip;
        }
        return latestJobs;
    }

    /** The configured checks that no declared job names form one more job, for all targets. */
    private List<RequiredJob> addConfiguredChecks(List<RequiredJob> declaredJobs) {
        List<String> checks = new ArrayList<>(ci.map(CiConfig::checks).orElse(List.of()));
        declaredJobs.forEach(job -> checks.removeAll(job.checks()));
        if (checks.isEmpty()) {
            return declaredJobs;
        }
        RequiredJob job = new RequiredJob(chooseName(CI_JOB_NAME, declaredJobs), "", List.of(), List.of(), checks);
        return Stream.concat(declaredJobs.stream(), Stream.of(job)).toList();
    }

    /**
     * Adds a job for the queue's own {@code buildCommand} if all {@code jobs} are checks of the team's CI, which do not replace it. Jobs
     * that all have targets stay alone, because each of them is then required of a change that matches none.
     */
    public static List<RequiredJob> addBuildCommand(List<RequiredJob> jobs, Supplier<Optional<String>> buildCommand) {
        if (!jobs.stream().allMatch(RequiredJob::runsOnTeamCi)
                || jobs.stream().noneMatch(job -> job.targets().isEmpty())) {
            return jobs;
        }
        Optional<RequiredJob> job = buildCommand
                .get()
                .map(command -> new RequiredJob(chooseName(BUILD_JOB_NAME, jobs), command, List.of(), List.of()));
        return Stream.concat(jobs.stream(), job.stream()).toList();
    }

    private static String chooseName(String preferredName, List<RequiredJob> jobs) {
        return Stream.iterate(preferredName, taken -> "team-" + taken)
                .filter(candidate -> jobs.stream().noneMatch(job -> job.name().equals(candidate)))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the jobs in the file of {@code tip}, without comparing them with the target graph. */
    public List<RequiredJob> readDeclaredJobs(String tip) throws GitException {
        List<RequiredJob> jobs = jobsByCommit.get(tip);
        if (jobs == null) {
            jobs = loadJobs(git, tip, pattern -> true);
        }
        jobsByCommit.clear();
        jobsByCommit.put(tip, jobs);
        return jobs;
    }

    /** Throws a {@link ConfigException} if the file of {@code commit} is invalid, names a target that {@code commit} lacks, or needs a CI that the queue lacks. */
    public void validateJobs(String commit) throws GitException {
        List<RequiredJob> jobs = loadJobs(git, commit, pattern -> true);
        if (ci.isEmpty() && jobs.stream().anyMatch(RequiredJob::runsOnTeamCi)) {
            throw new ConfigException(PATH + ": a job has checks, but the queue has no CI; an administrator names one"
                    + " with the --ci options of mergeq connect");
        }
        Optional<Predicate<String>> isKnownPattern = targets.loadPatternTest(commit, jobs);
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
