package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineRewrite;
import io.mergeq.core.model.QueueMode;
import java.util.List;
import java.util.stream.Stream;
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

    /**
     * Returns the position of the latest log entry that calls for a new fence: an intent, a direct push or a request. Only those
     * entries count, and each is committed before its fence is pushed. A fence with a higher position is therefore newer than this log.
     */
    long getPosition();

    /** Returns the highest position that the remote's fence is known to have had. A remote with a lower one has moved back. */
    long getFencePosition();

    RollbackState getRollbacks();

    /** Returns whether {@code change} is a member of the open intent. */
    boolean isLanding(ChangeId change);

    /** Returns the held changes in queue order. {@link QueueView#getPendingChanges} omits them. */
    List<PendingChange> getHeldChanges();

    /** Returns the size of {@link #getHeldChanges} in constant time. */
    int countHeldChanges();

    /** Returns the number of changes that are held for {@code reason}, in constant time. */
    int countHeldChanges(HoldReason reason);

    /** Returns the changes that are held for {@code reason}, in no defined order, without reading the others. */
    Stream<PendingChange> streamHeldChanges(HoldReason reason);

    /** Returns whether a build of the mainline alone has passed since the latest direct push. */
    boolean isVerified();

    @Nullable
    MainlineBreakage getBreakage();

    @Nullable
    MainlineRewrite getLastRewrite();

    @Nullable
    String getRemoteError();
}
