package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A failure of the mainline or of one worker. It lasts until a later check of {@code targets} passes.
 *
 * @param trigger see {@link AttributionCheck#trigger}
 * @param build the latest build that showed the fault
 * @param workerName the worker that ran {@code build}
 * @param nextCheckAtMs used only under rules version 2
 * @param job the required job that fails, or null if there are none or several
 */
public record Fault(
        List<String> targets,
        ChangeId trigger,
        BuildId build,
        String workerName,
        long sinceMs,
        long nextCheckAtMs,
        @Nullable String job) {
    public Fault {
        targets = List.copyOf(targets);
    }

    public Fault(
            List<String> targets,
            ChangeId trigger,
            BuildId build,
            String workerName,
            long sinceMs,
            long nextCheckAtMs) {
        this(targets, trigger, build, workerName, sinceMs, nextCheckAtMs, null);
    }

    /** See {@link WorkerSession#createWorkerKey}. */
    public String getWorkerKey() {
        return WorkerSession.createWorkerKey(workerName, job);
    }

    public boolean isClearedBy(AttributionCheck passedCheck) {
        return passedCheck.build().isAfter(build)
                && passedCheck.coversJob(job)
                && targets.stream().allMatch(passedCheck::coversTarget);
    }

    public Fault withTargets(List<String> newTargets) {
        return new Fault(newTargets, trigger, build, workerName, sinceMs, nextCheckAtMs, job);
    }
}
