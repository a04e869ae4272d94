package io.mergeq.api;

import io.mergeq.core.MainlineView;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineRewrite;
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
    /** What builds of the mainline alone have shown since the latest direct push. */
    public enum Health {
        HEALTHY,
        UNVERIFIED,
        BROKEN
    }

    /** The failed build of the mainline alone. */
    public record Breakage(String commit, String build, List<String> targets) {}

    /** Returns the status of {@code mainline}, or null for a queue without a repository. */
    public static @Nullable MainlineStatus of(MainlineView mainline) {
        if (mainline.getCommit() == null && mainline.getRemoteError() == null) {
            return null;
        }
        MainlineBreakage breakage = mainline.getBreakage();
        LandingIntent intent = mainline.getIntent();
        Health unverifiedHealth = breakage == null ? Health.UNVERIFIED : Health.BROKEN;
        return new MainlineStatus(
                mainline.getCommit(),
                mainline.isVerified() ? Health.HEALTHY : unverifiedHealth,
                mainline.getHeldChanges().size(),
                intent == null ? 0 : intent.members().size(),
                breakage == null
                        ? null
                        : new Breakage(breakage.commit(), breakage.build().toString(), breakage.targets()),
                mainline.getLastRewrite(),
                mainline.getRemoteError());
    }
}
