package io.mergeq.git.landing;

import java.util.List;

/** What became of an intent on the remote. No further push of it can take effect. */
public record IntentOutcome(Kind kind, String message) {
    /** The cause of the outcome. */
    public enum Kind {
        LANDED,
        /** The fence records the landing, but the mainline lacks it. The server failed between the two refs, or a force-push followed. */
        LOST,
        /** The mainline moved, landing was paused, or another leader abandoned the intent. */
        ABANDONED,
        /** The remote declined the commits, and accepted a probe without them. */
        DECLINED,
        /** The push failed at a step that no probe reaches, so only the landing of other commits can show the cause. */
        INCONCLUSIVE,
        /** The push timed out, a disk was full, or a read was outdated. That is no evidence against the commits. */
        RESOURCE_ERROR,
        /** The push failed for a cause that is not known to lie in the commits. */
        REMOTE_ERROR
    }

    /** Returns whether the push of the intent has moved a ref, so that its members must not be pushed again without an operator. */
    public boolean hasTakenEffect() {
        return kind == Kind.LANDED || kind == Kind.LOST;
    }

    /** Returns whether {@code message} has a phrase that rate limits and outages use. */
    public boolean suggestsOutage() {
        return !new PushRefusal(message, List.of()).findGeneralCauses().isEmpty();
    }
}
