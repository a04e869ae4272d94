package io.mergeq.git.landing;

/** What the fencing ref decided about an intent. Unless {@code kind} is {@code LANDED}, no push of it can take effect. */
public record IntentOutcome(Kind kind, String message) {
    /** The cause of the outcome. */
    public enum Kind {
        LANDED,
        /** The mainline moved, landing was paused, or another leader abandoned the intent. */
        ABANDONED,
        /** A hook declined the commits, and did not decline a push without them in the same way. */
        DECLINED,
        /** The push failed for a cause that is not known to lie in the commits. */
        REMOTE_ERROR
    }
}
