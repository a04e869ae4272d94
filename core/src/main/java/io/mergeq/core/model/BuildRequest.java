package io.mergeq.core.model;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that an executor needs to run a build. It is derived from committed state, so it can be resent.
 *
 * @param changes what to apply on top of the mainline, in queue order: the dependencies assumed to land, their stack
 *     ancestors that were pending at funding, and last the members. A simulated check of the mainline has one change, of
 *     which the executor reads only the environment
 * @param landedReferences the {@link Payload#references} of {@code changes} that were on the mainline at funding
 * @param mainlineCommit the mainline's tip at funding, or null without a repository
 * @param landedReferrers the changes on the mainline at funding whose {@link Payload#references} name one of {@code changes}
 * @param job the job whose command to run, or null for the worker's own
 * @param checkTargets what to build on the mainline alone after a failure or loss, to show that the machine works, or empty
 * @param groupMembers the members in queue order if {@link Command.FundGroup} has funded the build, and otherwise empty. Their
 *     payloads are in {@code changes}, where a probe's member precedes the included changes that are stacked on it
 * @param reusedTargets the head's targets that have passed in an earlier build, and that {@code targets} omits
 * @param quarantinedTests see {@link TestQuarantines#listTests}
 * @param quarantinedTargets see {@link TestQuarantines#getTargetsByTest}
 * @param reusedCommandDigest the {@link TestResults#commandDigest} of all passes of {@code reusedTargets}, or empty if they differ
 * @param forbidsJobRepair whether the build is lost, instead of using the head's version of {@code job}, if that job also fails without the head
 */
public record BuildRequest(
        BuildId id,
        BuildKind kind,
        int ordinal,
        List<String> targets,
        List<TreeChange> changes,
        Set<ChangeId> landedReferences,
        @Nullable String mainlineCommit,
        List<TreeChange> landedReferrers,
        long fundedAtMs,
        @Nullable RequiredJob job,
        List<String> checkTargets,
        List<Member> groupMembers,
        BuildSource source,
        List<String> reusedTargets,
        List<String> quarantinedTests,
        Map<String, List<String>> quarantinedTargets,
        String reusedCommandDigest,
        boolean forbidsJobRepair) {
    /** One change in a build's tree. */
    public record TreeChange(ChangeId id, Payload payload) {}

    /** A change that the build tests, the number of earlier builds of which it was a member, and its own targets. */
    public record Member(ChangeId id, int ordinal, List<String> targets) {
        public Member {
            targets = List.copyOf(targets);
        }
    }

    public BuildRequest {
        targets = List.copyOf(targets);
        changes = List.copyOf(changes);
        landedReferences = Set.copyOf(landedReferences);
        landedReferrers = List.copyOf(landedReferrers);
        checkTargets = List.copyOf(checkTargets);
        groupMembers = List.copyOf(groupMembers);
        reusedTargets = List.copyOf(reusedTargets);
        quarantinedTests = List.copyOf(quarantinedTests);
        quarantinedTargets = Map.copyOf(quarantinedTargets);
    }

    /** Creates a request without {@code checkTargets} and {@code groupMembers}. */
    public BuildRequest(
            BuildId id,
            BuildKind kind,
            int ordinal,
            List<String> targets,
            List<TreeChange> changes,
            Set<ChangeId> landedReferences,
            @Nullable String mainlineCommit,
            List<TreeChange> landedReferrers,
            long fundedAtMs,
            @Nullable RequiredJob job) {
        this(
                id,
                kind,
                ordinal,
                targets,
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                List.of(),
                List.of(),
                BuildSource.DEFAULT,
                List.of(),
                List.of(),
                Map.of(),
                "",
                false);
    }

    /** Creates a request without {@code landedReferrers} that was funded at time 0. */
    public BuildRequest(
            BuildId id,
            BuildKind kind,
            int ordinal,
            List<String> targets,
            List<TreeChange> changes,
            Set<ChangeId> landedReferences,
            @Nullable String mainlineCommit) {
        this(id, kind, ordinal, targets, changes, landedReferences, mainlineCommit, List.of(), 0, null);
    }

    /** Creates a request of a queue without a repository. */
    public BuildRequest(
            BuildId id,
            BuildKind kind,
            int ordinal,
            List<String> targets,
            List<TreeChange> changes,
            Set<ChangeId> landedReferences) {
        this(id, kind, ordinal, targets, changes, landedReferences, null);
    }

    /** Returns the last member. */
    public TreeChange head() {
        return groupMembers.isEmpty()
                ? changes.get(changes.size() - 1)
                : getChange(groupMembers.get(groupMembers.size() - 1).id());
    }

    /** Returns the members in queue order: {@code groupMembers}, or else the head. A check of the mainline has none. */
    public List<Member> listMembers() {
        return kind == BuildKind.MAINLINE_CHECK || changes.isEmpty() || !groupMembers.isEmpty()
                ? groupMembers
                : List.of(new Member(head().id(), ordinal, TargetSet.computeUnion(targets, reusedTargets)));
    }

    /** Returns the element of {@code changes} with {@code changeId}, or throws an {@link IllegalArgumentException}. */
    public TreeChange getChange(ChangeId changeId) {
        // The members are at the end.
        for (int index = changes.size() - 1; index >= 0; index--) {
            if (changes.get(index).id().equals(changeId)) {
                return changes.get(index);
            }
        }
        throw new IllegalArgumentException("the tree of build " + id + " lacks change " + changeId);
    }

    /** Returns a line with a target, a tab and a test for each pair in {@code quarantinedTargets}, sorted. */
    public List<String> listQuarantinedPairs() {
        return quarantinedTargets.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream().map(target -> target + "\t" + entry.getKey()))
                .sorted()
                .toList();
    }

    public BuildRequest withTargets(List<String> newTargets) {
        return new BuildRequest(
                id,
                kind,
                ordinal,
                newTargets,
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                checkTargets,
                groupMembers,
                source,
                reusedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }

    public BuildRequest withCheckTargets(List<String> newCheckTargets) {
        return new BuildRequest(
                id,
                kind,
                ordinal,
                targets,
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                newCheckTargets,
                groupMembers,
                source,
                reusedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }

    public BuildRequest withGroupMembers(List<Member> newGroupMembers) {
        return new BuildRequest(
                id,
                kind,
                ordinal,
                targets,
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                checkTargets,
                newGroupMembers,
                source,
                reusedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }

    public BuildRequest withoutJobRepair() {
        return new BuildRequest(
                id,
                kind,
                ordinal,
                targets,
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                checkTargets,
                groupMembers,
                source,
                reusedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                true);
    }

    public BuildRequest withSource(BuildSource newSource) {
        return new BuildRequest(
                id,
                kind,
                ordinal,
                targets,
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                checkTargets,
                groupMembers,
                newSource,
                reusedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }

    /** Returns this request, which skips nothing, with {@code sortedTargets} moved from {@code targets} to {@code reusedTargets}. */
    public BuildRequest withReusedTargets(List<String> sortedTargets) {
        return new BuildRequest(
                id,
                kind,
                ordinal,
                TargetSet.computeDifference(targets, sortedTargets),
                changes,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                checkTargets,
                groupMembers,
                source,
                sortedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }

    /** Returns whether a worker of release 0.5 or earlier would ignore a part of this request. */
    public boolean needsQueueSupport() {
        return !groupMembers.isEmpty() || !source.isDefault();
    }

    /** Returns the request that builds {@code mainlineTargets} on the mainline alone, in the slot of this one. */
    public BuildRequest toMainlineCheck(List<String> mainlineTargets) {
        return new BuildRequest(
                id,
                BuildKind.MAINLINE_CHECK,
                ordinal,
                mainlineTargets,
                List.of(),
                Set.of(),
                mainlineCommit,
                List.of(),
                fundedAtMs,
                job,
                List.of(),
                List.of(),
                source,
                List.of(),
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }

    public BuildRequest mapPayloads(UnaryOperator<Payload> mapper) {
        List<TreeChange> mappedChanges = changes.stream()
                .map(change -> new TreeChange(change.id(), mapper.apply(change.payload())))
                .toList();
        return new BuildRequest(
                id,
                kind,
                ordinal,
                targets,
                mappedChanges,
                landedReferences,
                mainlineCommit,
                landedReferrers,
                fundedAtMs,
                job,
                checkTargets,
                groupMembers,
                source,
                reusedTargets,
                quarantinedTests,
                quarantinedTargets,
                reusedCommandDigest,
                forbidsJobRepair);
    }
}
