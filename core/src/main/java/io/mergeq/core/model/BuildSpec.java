package io.mergeq.core.model;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed when a build is funded.
 *
 * @param ordinal the number of builds funded for {@code head} before this one
 * @param assumesLanded the dependencies in the build's tree, in queue order; for a probe, the pending stack ancestors
 * @param assumesNotLanded the other unresolved dependencies, in queue order; empty for a probe
 * @param mainlineLength the number of changes that had landed at funding
 * @param mainlineCommit the mainline's tip at funding, or null without a repository
 * @param job the {@link RequiredJob} that {@code session} runs. A build with jobs has the job, session and worker of its first
 *     run, and once it has finished, those of the run that decided its result
 * @param members the members in queue order if {@link Command.FundGroup} has funded the build, and otherwise empty
 * @param reusedPasses the passes of earlier builds of {@code head}, each with those of its targets that the run of its job skips
 */
public record BuildSpec(
        BuildId id,
        ChangeId head,
        BuildKind kind,
        int ordinal,
        ChangeList assumesLanded,
        ChangeList assumesNotLanded,
        long mainlineLength,
        SessionId session,
        String workerName,
        long fundedAtMs,
        @Nullable String mainlineCommit,
        @Nullable String job,
        List<Member> members,
        List<TargetPass> reusedPasses) {

    /** A member of a group, and the number of its builds that were funded before this one. */
    public record Member(ChangeId change, int ordinal) {}

    public BuildSpec {
        members = List.copyOf(members);
        reusedPasses = List.copyOf(reusedPasses);
    }

    /** Creates a build of a queue without a repository. */
    public BuildSpec(
            BuildId id,
            ChangeId head,
            BuildKind kind,
            int ordinal,
            List<ChangeId> assumesLanded,
            List<ChangeId> assumesNotLanded,
            long mainlineLength,
            SessionId session,
            String workerName,
            long fundedAtMs) {
        this(
                id,
                head,
                kind,
                ordinal,
                new ChangeList.Ids(assumesLanded),
                new ChangeList.Ids(assumesNotLanded),
                mainlineLength,
                session,
                workerName,
                fundedAtMs,
                null,
                null,
                List.of(),
                List.of());
    }

    /** Returns the ids of {@code members}, or else the head. A check of the mainline has none. */
    public List<ChangeId> listMemberIds() {
        return kind == BuildKind.MAINLINE_CHECK || !members.isEmpty()
                ? members.stream().map(Member::change).toList()
                : List.of(head);
    }

    public boolean skipsTargets() {
        return !reusedPasses.isEmpty();
    }

    /** Returns the targets that at least one run skips, sorted. The build is no new evidence on them. */
    public List<String> listReusedTargets() {
        return listReusedTargets(pass -> true);
    }

    /** Returns the targets that the run of {@code runJob} skips, sorted. Null stands for the worker's own command. */
    public List<String> listReusedTargets(@Nullable String runJob) {
        return listReusedTargets(pass -> Objects.equals(pass.job(), runJob));
    }

    private List<String> listReusedTargets(Predicate<TargetPass> filter) {
        return reusedPasses.isEmpty()
                ? List.of()
                : reusedPasses.stream()
                        .filter(filter)
                        .flatMap(pass -> pass.targets().stream())
                        .sorted()
                        .distinct()
                        .toList();
    }

    /** See {@link WorkerSession#createWorkerKey}. */
    public String getWorkerKey() {
        return WorkerSession.createWorkerKey(workerName, job);
    }

    /** Returns the only run of a build without jobs, or null for a build with jobs. */
    public @Nullable RunSpec findCommandRun() {
        return job == null ? new RunSpec(id, id, head, kind, null, session, workerName, fundedAtMs) : null;
    }

    BuildSpec withWorkerOf(RunSpec run) {
        return new BuildSpec(
                id,
                head,
                kind,
                ordinal,
                assumesLanded,
                assumesNotLanded,
                mainlineLength,
                run.session(),
                run.workerName(),
                fundedAtMs,
                mainlineCommit,
                run.job(),
                members,
                reusedPasses);
    }
}
