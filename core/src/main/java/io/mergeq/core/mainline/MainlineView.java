package io.mergeq.core.mainline;

import io.mergeq.core.QueueView;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to what the queue knows about the git remote. */
public interface MainlineView {
    /** Returns the mode, which is {@link QueueMode#GIT} from the first reading of a remote on. */
    QueueMode getMode();

    /** Returns the tip, or null if there is no repository or no leader has read it yet. */
    @Nullable
    String getCommit();

    @Nullable
    LandingIntent getIntent();

    /** Returns whether {@code change} is a member of the open intent. */
    boolean isLanding(ChangeId change);

    /** Returns the held changes in queue order. {@link QueueView#getPendingChanges} omits them. */
    List<PendingChange> getHeldChanges();

    /** Returns whether a build of the mainline alone has passed since the latest direct push. */
    boolean isVerified();

    @Nullable
    MainlineBreakage getBreakage();

    @Nullable
    MainlineRewrite getLastRewrite();

    @Nullable
    String getRemoteError();
}
