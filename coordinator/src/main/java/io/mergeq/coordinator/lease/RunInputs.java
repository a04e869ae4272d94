package io.mergeq.coordinator.lease;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.state.Run;

/** Gives every executor the same request for a run, and corrects its report in the same way. It is valid only on the state thread. */
public interface RunInputs {
    /** Returns the request of {@code run}, whose build has not finished. */
    BuildRequest createRequest(Run run);

    /** Returns {@code report} of {@code run} with the targets that the state machine may rely on. */
    BuildReport correctReport(Run run, BuildReport report);
}
