package io.mergeq.core.attribution;

import io.mergeq.core.command.Command;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Read access to what the queue knows about failures that no change caused. */
public interface AttributionView {
    /** Returns the faults of the quarantined workers by name. Such a worker runs only checks of the mainline. */
    Map<String, Fault> getQuarantines();

    @Nullable
    Outage getOutage();

    /** Returns when {@link Command.AdvanceTime} is due unless another command comes first, or {@link Long#MAX_VALUE}. */
    long getNextTimerAtMs();
}
