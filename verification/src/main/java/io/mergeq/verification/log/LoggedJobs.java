package io.mergeq.verification.log;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.ChangeSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The required jobs and their runs, as the events so far describe them. */
final class LoggedJobs {
    /** The runs that hold a slot, by id. */
    final Map<String, LogEvent.JobStarted> chargedRuns = new LinkedHashMap<>();

    List<LogEvent.JobsRequired.Job> requiredJobs = List.of();

    /** Returns the jobs that a build of {@code change} needs now. */
    Set<LogEvent.JobsRequired.Job> selectJobs(LoggedChange change) {
        Set<LogEvent.JobsRequired.Job> jobs = requiredJobs.stream()
                .filter(job -> job.targets().isEmpty()
                        || job.targets().stream().anyMatch(pattern -> matchesPattern(change, pattern)))
                .collect(Collectors.toSet());
        return Set.copyOf(jobs.isEmpty() ? requiredJobs : jobs);
    }

    private static boolean matchesPattern(LoggedChange change, String pattern) {
        String prefix = pattern.substring(0, Math.max(0, pattern.length() - 1));
        return change.targets.stream()
                .anyMatch(target -> target.equals(ChangeSpec.ALL_TARGETS)
                        || (pattern.endsWith("*") ? target.startsWith(prefix) : target.equals(pattern)));
    }
}
