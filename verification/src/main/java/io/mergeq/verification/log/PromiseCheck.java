package io.mergeq.verification.log;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import java.util.List;

/**
 * Checks one promise, and throws a {@link ViolationException} when it is broken. Each callback sees the {@link LogState}
 * as it was before the event, but at the event's time.
 */
interface PromiseCheck {
    Promise getPromise();

    /** Receives every event before its ids are resolved, and before the callback for its type. */
    default void onEvent(LogEvent event) {}

    default void onBuildFunded(LoggedBuild build) {}

    default void onCancelRequested(LoggedBuild build) {}

    default void onBuildFinished(LoggedBuild build, BuildResult result, List<String> failedTargets) {}

    /** Precedes {@link #onChangeLanded} and {@link #onChangeFailed}. */
    default void onChangeResolved(LoggedChange change, FinalState finalState) {}

    default void onChangeLanded(LoggedChange change, String buildId) {}

    default void onChangeFailed(LoggedChange change, String reason) {}

    /** Unlike the other callbacks, sees the state after its event. */
    default void afterMove() {}

    default void onLogEnd() {}
}
