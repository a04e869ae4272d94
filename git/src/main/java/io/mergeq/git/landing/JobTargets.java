package io.mergeq.git.landing;

import io.mergeq.core.model.RequiredJob;
import io.mergeq.git.GitException;
import io.mergeq.git.targets.TargetAnalyzer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Compares the targets of required jobs with the target graph, because a job whose target does not exist would never run. */
public final class JobTargets {
    private final TargetAnalyzer analyzer;

    /** Tests a pattern against the latest graph of the mainline that could be loaded. */
    private Predicate<String> isKnownPattern = pattern -> false;

    private volatile Optional<String> problem = Optional.empty();

    public JobTargets(TargetAnalyzer analyzer) {
        this.analyzer = analyzer;
    }

    /** Names the first job that {@link #widenJobs} last applied to all targets. Only this method is thread-safe. */
    public Optional<String> findProblem() {
        return problem;
    }

    /** Returns the {@code jobs} of the mainline's {@code tip}. A job that names an unknown target applies to all targets. */
    List<RequiredJob> widenJobs(String tip, List<RequiredJob> jobs) throws GitException {
        isKnownPattern = loadPatternTest(tip, jobs).orElse(isKnownPattern);
        List<String> problems = new ArrayList<>();
        List<RequiredJob> widenedJobs = new ArrayList<>();
        for (RequiredJob job : jobs) {
            Optional<String> unknownPattern =
                    job.targets().stream().filter(isKnownPattern.negate()).findFirst();
            unknownPattern.ifPresent(pattern -> problems.add("every build runs job " + job.name() + ", because '"
                    + pattern + "' in " + JobFile.PATH + " matches no target of the mainline"));
            widenedJobs.add(
                    unknownPattern.isEmpty()
                            ? job
                            : new RequiredJob(job.name(), job.command(), job.labels(), List.of(), job.checks()));
        }
        problem = problems.stream().findFirst();
        return widenedJobs;
    }

    /** Returns a test of patterns against the graph of {@code commit}, if {@code jobs} need one and that graph can be loaded. */
    Optional<Predicate<String>> loadPatternTest(String commit, List<RequiredJob> jobs) throws GitException {
        if (jobs.stream().allMatch(job -> job.targets().isEmpty())) {
            return Optional.empty();
        }
        return analyzer.findTargetNames(commit)
                .map(TreeSet::new)
                .map(names -> pattern -> matchesAnyName(pattern, names));
    }

    /** Without a graph, every change affects all targets and so matches every pattern. */
    private static boolean matchesAnyName(String pattern, NavigableSet<String> names) {
        String candidate = names.ceiling(pattern.replace("*", ""));
        return names.isEmpty() || (candidate != null && RequiredJob.matchesTarget(pattern, candidate));
    }
}
