package io.mergeq.core.model;

import java.util.List;

/**
 * A command, or checks of the team's CI, that the mainline requires of builds.
 *
 * @param labels what a worker needs, all of them, to run the job
 * @param targets the targets to which the job applies, or empty for all. A final {@code *} matches any suffix
 * @param checks the checks that the team's CI must pass, or empty if a worker runs {@code command}
 */
public record RequiredJob(String name, String command, List<String> labels, List<String> targets, List<String> checks) {
    public RequiredJob {
        labels = List.copyOf(labels);
        targets = List.copyOf(targets);
        checks = List.copyOf(checks);
    }

    /** Creates a job that workers run. */
    public RequiredJob(String name, String command, List<String> labels, List<String> targets) {
        this(name, command, labels, targets, List.of());
    }

    public boolean runsOnTeamCi() {
        return !checks.isEmpty();
    }

    /** Returns the {@code jobs} that apply to {@code affectedTargets}. If none does, all do, so that nothing lands unbuilt. */
    public static List<RequiredJob> selectJobs(List<RequiredJob> jobs, List<String> affectedTargets) {
        List<RequiredJob> selected = jobs.stream()
                .filter(job -> affectedTargets.stream().anyMatch(job::appliesTo))
                .toList();
        return selected.isEmpty() ? jobs : selected;
    }

    /** A worker without any label is of a release that would run its own build command instead. */
    public boolean acceptsWorker(List<String> workerLabels) {
        return !runsOnTeamCi() && !workerLabels.isEmpty() && workerLabels.containsAll(labels);
    }

    /** Returns whether {@code pattern}, an element of {@link #targets}, matches {@code target}. */
    public static boolean matchesTarget(String pattern, String target) {
        return pattern.endsWith("*")
                ? target.regionMatches(0, pattern, 0, pattern.length() - 1)
                : pattern.equals(target);
    }

    private boolean appliesTo(String target) {
        return targets.isEmpty()
                || target.equals(ChangeSpec.ALL_TARGETS)
                || targets.stream().anyMatch(pattern -> matchesTarget(pattern, target));
    }
}
