package io.mergeq.git.landing;

import io.mergeq.git.GitResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What the fencing ref decided about an intent. Unless {@code kind} is {@code LANDED}, no push of it can take effect. */
public record IntentOutcome(Kind kind, String message) {
    /** The cause of the outcome. */
    public enum Kind {
        LANDED,
        /** The mainline moved, landing was paused, or another leader abandoned the intent. */
        ABANDONED,
        /** A hook declined the commits, and then accepted a push without them. */
        DECLINED,
        /** The push failed for a cause that is not known to lie in the commits. */
        REMOTE_ERROR
    }

    private static final int MAX_MESSAGE_LENGTH = 2_000;
    private static final String REMOTE_PREFIX = "remote: ";

    /** Git has no status for a hook that declines every push for now, so its message is the only evidence. */
    private static final Pattern GENERAL_REFUSAL = Pattern.compile(
            "rate[ -]limit(ed|ing|s)?\\b(?![-./]\\w)|too many requests|try again later|retry later|temporarily"
                    + "|protected branch|not allowed to push",
            Pattern.CASE_INSENSITIVE);

    /** Classifies the output of {@code git push --porcelain} for {@code branchRef}. */
    static IntentOutcome fromFailedPush(GitResult push, String branchRef) {
        String status = push.output()
                .lines()
                .filter(line -> line.contains(":" + branchRef + "\t"))
                .map(line -> line.substring(line.lastIndexOf('\t') + 1))
                .findFirst()
                .orElse("");
        String remoteText = push.errorOutput()
                .lines()
                .filter(line -> line.startsWith(REMOTE_PREFIX))
                .map(line -> line.substring(REMOTE_PREFIX.length()).strip())
                .collect(Collectors.joining(" "));
        String message = status.isEmpty() ? push.errorOutput().strip() : (status + " " + remoteText).strip();
        boolean declined = status.startsWith("[remote rejected]")
                && status.contains("declined")
                && !GENERAL_REFUSAL.matcher(message).find();
        return new IntentOutcome(
                declined ? Kind.DECLINED : Kind.REMOTE_ERROR,
                message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
}
