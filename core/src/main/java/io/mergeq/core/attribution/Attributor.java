package io.mergeq.core.attribution;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.Internal;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import java.util.List;

/** Records what tells a defective change from the other causes of a failure. There is one for each group of rules versions. */
@Internal
public interface Attributor {
    /** Learns from the finished {@code build}. {@code isWorkerError} says whether its worker reported it as lost. */
    void recordResult(Build build, boolean isWorkerError);

    /** Forgets a worker whose last session has closed. Its name may never return, and a restart may be its repair. */
    void forgetWorker(String workerName);

    void recordDirectPush(List<String> targets);

    /** Records that {@code change} lands on the git remote. */
    default void recordLanding(PendingChange change) {}

    /** Applies {@link MainlineCommand.RecheckMainline}. */
    default void requestRecheck() {}

    /** Applies every consequence of a command that is still outstanding. */
    void completeTransition();
}
