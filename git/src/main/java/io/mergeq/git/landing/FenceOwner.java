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
    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    /** Starts the id of an intent whose fence names the mainline's tip. No UUID starts with it. */
    private static final String NAMED_MAINLINE_PREFIX = "m";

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

    /** Returns the tip that the mainline had when {@code fence} was pushed, if that fence names it. */
    public static Optional<String> readMainline(Mirror mirror, String fence) throws GitException {
        mirror.fetchCommits(List.of(fence));
        return mirror.getGit()
                .runCommand("log", "-1", "--format=%b", fence)
                .output()
                .lines()
                .filter(COMMIT_ID.asMatchPredicate())
                .findFirst();
    }

    /** Returns the message of a fence that decides {@code intent}, and leaves the mainline at {@code tip}. */
    static String formatMessage(LandingIntent intent, String outcome, String tip) {
        return "Intent " + intent.id() + " " + outcome + "\n"
                + (intent.id().startsWith(NAMED_MAINLINE_PREFIX) ? "\n" + tip + "\n" : "");
    }

    /** {@code namesMainline} must be false while a leader of release 0.4, which would not recognize that fence, may decide the intent. */
    public String createIntentId(String uniqueId, boolean namesMainline) {
        return (namesMainline ? NAMED_MAINLINE_PREFIX : "") + uniqueId + "@" + lineage + "." + epoch;
    }

    /** Moves the fence from the value in {@code refs} to one of this owner, or throws. */
    public void claimFence(Mirror mirror, LandingOptions options, RemoteRefs refs, long timeS) throws GitException {
        new GitIntentRemote(mirror, options)
                .pushAbandonment(new LandingIntent(
                        createIntentId(UUID.randomUUID().toString(), /* namesMainline= */ true),
                        refs.tip(),
                        refs.fence(),
                        timeS,
                        List.of()));
    }
}
