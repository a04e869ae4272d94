package io.mergeq.api;

import io.mergeq.core.MainlineView;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineRewrite;
import io.mergeq.core.mainline.QueueMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the queue knows about its git remote.
 *
 * @param heldCount the number of pending changes that are held
 * @param landingCount the number of pending changes that are being pushed
 * @param remoteError why the remote cannot be used; absent while it can
 */
public record MainlineStatus(
        @Nullable String commit,
        Health health,
        int heldCount,
        int landingCount,
        @Nullable Breakage breakage,
        @Nullable MainlineRewrite lastRewrite,
        @Nullable String remoteError) {
    /** What builds of the mainline alone have shown. */
    public enum Health {
        HEALTHY,
        UNVERIFIED,
        BROKEN
    }

    /** The failed build of the mainline alone. */
    public record Breakage(@Nullable String commit, String build, List<String> targets) {}

    /** Returns the status of {@code mainline}, or null for a queue without a repository whose mainline is not broken. */
    public static @Nullable MainlineStatus of(MainlineView mainline) {
        if (mainline.getMode() == QueueMode.SIMULATED
                && mainline.getBreakage() == null
                && mainline.getRemoteError() == null) {
            return null;
        }
        MainlineBreakage breakage = mainline.getBreakage();
        LandingIntent intent = mainline.getIntent();
        Health unbrokenHealth = mainline.isVerified() ? Health.HEALTHY : Health.UNVERIFIED;
        return new MainlineStatus(
                mainline.getCommit(),
                breakage == null ? unbrokenHealth : Health.BROKEN,
                mainline.getHeldChanges().size(),
                intent == null ? 0 : intent.members().size(),
                breakage == null
                        ? null
                        : new Breakage(breakage.commit(), breakage.build().toString(), breakage.targets()),
                mainline.getLastRewrite(),
                mainline.getRemoteError());
    }
}
