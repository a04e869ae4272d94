package io.mergeq.core.ledger;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Payload;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that an executor needs to run a build. It is derived from committed state, so it can be resent.
 *
 * @param changes what to apply on top of the mainline, in queue order: the dependencies assumed to land, their stack
 *     ancestors that were pending at funding, and last the head. A simulated check of the mainline has one change, of
 *     which the executor reads only the environment
 * @param landedReferences the {@link Payload#references} of {@code changes} that were on the mainline at funding
 * @param mainlineCommit the mainline's tip at funding, or null without a repository
 * @param landedReferrers the changes on the mainline at funding whose {@link Payload#references} name one of {@code changes}
 * @param job the job whose command to run, or null for the worker's own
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
        @Nullable RequiredJob job) {
    /** One change in a build's tree. */
    public record TreeChange(ChangeId id, Payload payload) {}

    public BuildRequest {
        targets = List.copyOf(targets);
        changes = List.copyOf(changes);
        landedReferences = Set.copyOf(landedReferences);
        landedReferrers = List.copyOf(landedReferrers);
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

    public TreeChange head() {
        return changes.get(changes.size() - 1);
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
                job);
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
                job);
    }
}
