package io.mergeq.git.landing;

import io.mergeq.core.model.LandingIntent;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * The cluster that wrote a value of the {@link Fence}. It is the end of each intent's id, which the fence's message holds in every release.
 *
 * @param lineage the same for a cluster and those that were restored from its backups
 * @param epoch rises with each recovery and restore
 */
public record FenceOwner(String lineage, long epoch) {
    /** Returns nothing for an absent {@code fence}, and for one that an operator or a release up to 0.4 has pushed. */
    public static Optional<FenceOwner> readOwner(Mirror mirror, String fence) throws GitException {
        return Optional.ofNullable(Fence.readFence(mirror, fence).owner());
    }

    public String createIntentId(String uniqueId) {
        return Fence.NAMED_MAINLINE_PREFIX + uniqueId + "@" + lineage + "." + epoch;
    }

    /** Returns whether a cluster of this lineage, in any epoch, has created {@code intentId}. */
    public boolean isLineageOf(String intentId) {
        return intentId.contains("@" + lineage + ".");
    }

    /**
     * Moves the fence from the value in {@code refs} to one of this owner, or throws. The new value keeps the position and the
     * branch, so that it does not hide a rollback of the remote. Another lineage's position belongs to another log, and is dropped.
     * Without a mainline, the new value also keeps the tip.
     */
    public void claimFence(Mirror mirror, LandingOptions options, RemoteRefs refs, long timeS) throws GitException {
        Fence replaced = Fence.readFence(mirror, refs.fence());
        boolean isOwnLineage =
                replaced.owner() != null && replaced.owner().lineage().equals(lineage);
        new GitIntentRemote(mirror, options)
                .pushAbandonment(new LandingIntent(
                        createIntentId(Fence.SKIP_CI_PREFIX + UUID.randomUUID()),
                        refs.hasMainline() || replaced.tip() == null ? refs.tip() : replaced.tip(),
                        refs.fence(),
                        timeS,
                        List.of(),
                        isOwnLineage ? replaced.position() : 0,
                        Objects.requireNonNullElse(replaced.branchRef(), "")));
    }
}
