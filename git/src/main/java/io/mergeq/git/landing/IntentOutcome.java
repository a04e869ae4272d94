package io.mergeq.git.landing;

import java.util.List;

/** What the fencing ref decided about an intent. Unless {@code kind} is {@code LANDED}, no push of it can take effect. */
public record IntentOutcome(Kind kind, String message) {
    /** The cause of the outcome. */
    public enum Kind {
        LANDED,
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

    /** Returns whether {@code message} has a phrase that rate limits and outages use. */
    public boolean suggestsOutage() {
        return !new PushRefusal(message, List.of()).findGeneralCauses().isEmpty();
    }
}
