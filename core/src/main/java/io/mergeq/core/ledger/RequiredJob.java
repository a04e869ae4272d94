package io.mergeq.core.ledger;

import io.mergeq.core.queue.ChangeSpec;
import java.util.List;

/**
 * A command that the mainline requires of builds.
 *
 * @param labels what a worker needs, all of them, to run the job
 * @param targets the targets to which the job applies, or empty for all. A final {@code *} matches any suffix
 */
public record RequiredJob(String name, String command, List<String> labels, List<String> targets) {
    public RequiredJob {
        labels = List.copyOf(labels);
        targets = List.copyOf(targets);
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
        return !workerLabels.isEmpty() && workerLabels.containsAll(labels);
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
