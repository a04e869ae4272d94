package io.mergeq.git.landing;

import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The cluster that wrote a value of the fence. It is the end of each intent's id, which the fence's message holds in every release.
 *
 * @param lineage the same for a cluster and those that were restored from its backups
 * @param epoch rises with each recovery and restore
 */
public record FenceOwner(String lineage, long epoch) {
    private static final Pattern MESSAGE = Pattern.compile("Intent \\S+@(\\w+)\\.(\\d{1,18}) ");

    /** Returns nothing for an absent {@code fence}, and for one that an operator or a release up to 0.4 has pushed. */
    public static Optional<FenceOwner> readOwner(Mirror mirror, String fence) throws GitException {
        if (fence.isEmpty()) {
            return Optional.empty();
        }
        mirror.fetchCommits(List.of(fence));
        Matcher message = MESSAGE.matcher(
                mirror.getGit().runCommand("log", "-1", "--format=%s", fence).getFirstLine());
        return message.lookingAt()
                ? Optional.of(new FenceOwner(message.group(1), Long.parseLong(message.group(2))))
                : Optional.empty();
    }

    public String createIntentId(String uniqueId) {
        return uniqueId + "@" + lineage + "." + epoch;
    }

    /** Moves the fence from the value in {@code refs} to one of this owner, or throws. */
    public void claimFence(Mirror mirror, LandingOptions options, RemoteRefs refs, long timeS) throws GitException {
        new GitIntentRemote(mirror, options)
                .pushAbandonment(new LandingIntent(
                        createIntentId(UUID.randomUUID().toString()), refs.tip(), refs.fence(), timeS, List.of()));
    }
}
