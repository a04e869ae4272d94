package io.mergeq.core.model;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request that nothing lands, or one occurrence of a {@link FreezeWindow}. Builds continue.
 *
 * @param allowUrgent whether urgent changes and their stack ancestors still land
 * @param untilMs null if only an operator ends it
 * @param freezeWindow the name of the window that causes it, if any
 */
public record LandingPause(
        String actor,
        String reason,
        long pausedAtMs,
        boolean allowUrgent,
        @Nullable Long untilMs,
        @Nullable String freezeWindow) {
    /** The actor of what a freeze window, or the end time of a pause, causes. */
    public static final String SCHEDULE_ACTOR = "(schedule)";

    /** The actor of the pause with which a restored queue starts. */
    public static final String RESTORE_ACTOR = "restore";

    /** Replaces {@link #RESTORE_ACTOR} in a queue that an operator had paused in the backup. */
    public static final String BACKUP_ACTOR = "restore-of-pause";

    /** The actor of the pause that follows a recovery without a majority. */
    public static final String RECOVERY_ACTOR = "recover";

    /** Among equally strict pauses, the one that ends last is first. */
    public static final Comparator<LandingPause> STRICTEST_FIRST = Comparator.comparing(LandingPause::allowUrgent)
            .thenComparing(LandingPause::getEndMs, Comparator.reverseOrder());

    public LandingPause(String actor, String reason, long pausedAtMs, boolean allowUrgent) {
        this(actor, reason, pausedAtMs, allowUrgent, null, null);
    }

    /** Returns {@link Long#MAX_VALUE} for a pause without an end time. */
    public long getEndMs() {
        return untilMs == null ? Long.MAX_VALUE : untilMs;
    }

    /** Returns whether a restore or a recovery, and no operator, began this pause. */
    public boolean isFromNewEpoch() {
        return actor.equals(RESTORE_ACTOR) || actor.equals(RECOVERY_ACTOR);
    }

    public boolean isFromBackup() {
        return actor.equals(BACKUP_ACTOR);
    }

    public boolean hasTakenEffect(long timeMs) {
        return freezeWindow == null || pausedAtMs - FreezeWindow.START_MARGIN_MS <= timeMs;
    }

    public boolean stopsChange(boolean isUrgent) {
        return !(allowUrgent && isUrgent);
    }
}
