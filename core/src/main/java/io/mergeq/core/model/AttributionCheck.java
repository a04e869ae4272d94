package io.mergeq.core.model;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A build of the mainline alone that helps to attribute failed builds.
 *
 * @param targets sorted and distinct, like those of a {@link ChangeSpec}
 * @param trigger a change whose build called for the check. A simulated executor takes its environment from that change's payload
 * @param job the only required job that the check runs, or null if it runs all that a build of {@code targets} would
 * @param isCiJob whether a CI job runs it. Stored from rules version 4 on, like {@code passedAtMs}
 * @param passedAtMs when it passed, or 0
 */
public record AttributionCheck(
        BuildId build,
        Purpose purpose,
        String workerName,
        long fundedAtMs,
        List<String> targets,
        ChangeId trigger,
        @Nullable String job,
        boolean isCiJob,
        long passedAtMs) {
    /** The question that a check answers. */
    public enum Purpose {
        /** Whether the targets also fail without the changes whose builds failed. */
        BASELINE,
        /** The same, in advance, for the targets of the builds that were just funded. */
        PERIODIC,
        /** Whether the mainline has recovered. */
        RECOVERY,
        /** Whether a quarantined worker has recovered. */
        WORKER_TEST,
        /** Whether a direct push broke its targets. */
        DIRECT_PUSH,
        /** Whether the team's CI is set up correctly. An administrator asks for it, and its failure is no evidence. */
        CI_TEST
    }

    public AttributionCheck {
        targets = List.copyOf(targets);
    }

    public AttributionCheck(
            BuildId build,
            Purpose purpose,
            String workerName,
            long fundedAtMs,
            List<String> targets,
            ChangeId trigger) {
        this(build, purpose, workerName, fundedAtMs, targets, trigger, null, false, 0);
    }

    /** Returns whether a pass of this check includes one of {@code otherJob}, where null stands for all jobs. */
    public boolean coversJob(@Nullable String otherJob) {
        return job == null || job.equals(otherJob);
    }

    /** Narrows this check to the job and worker that decided the result of its finished {@code spec}. */
    public AttributionCheck withWorkerOf(BuildSpec spec) {
        return new AttributionCheck(
                build, purpose, spec.workerName(), fundedAtMs, targets, trigger, spec.job(), isCiJob, passedAtMs);
    }

    /** The job of a check may have moved to another worker, which the finished {@code spec} names. */
    public AttributionCheck withPass(BuildSpec spec, long timeMs) {
        return new AttributionCheck(
                build,
                purpose,
                spec.workerName(),
                fundedAtMs,
                targets,
                trigger,
                job,
                spec.session().isJobSession(),
                timeMs);
    }

    /** Returns those of {@code otherTargets} that this check does not build. */
    public List<String> listUncoveredTargets(List<String> otherTargets) {
        return otherTargets.stream().filter(target -> !coversTarget(target)).toList();
    }

    public boolean coversTarget(String target) {
        return targets.get(0).equals(ChangeSpec.ALL_TARGETS) || Collections.binarySearch(targets, target) >= 0;
    }

    public AttributionCheck withTargets(List<String> newTargets) {
        return new AttributionCheck(
                build, purpose, workerName, fundedAtMs, newTargets, trigger, job, isCiJob, passedAtMs);
    }

    public AttributionCheck withPurpose(Purpose newPurpose) {
        return new AttributionCheck(
                build, newPurpose, workerName, fundedAtMs, targets, trigger, job, isCiJob, passedAtMs);
    }
}
