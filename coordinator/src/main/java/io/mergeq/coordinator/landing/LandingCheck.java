package io.mergeq.coordinator.landing;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Decides, before each intent, whether changes that have passed their builds may land. */
@FunctionalInterface
public interface LandingCheck {
    LandingCheck NONE = changes -> Set.of();

    /** Returns the elements of {@code changes} that must not land now. They stay pending, and are checked again. */
    Set<ChangeId> findBlockedChanges(List<Submission> changes) throws IOException;

    /** Returns the time between fetches of the mainline while nothing can land. They only notice a direct push early. */
    default Duration getIdleFetchInterval() {
        return Lander.POLL_INTERVAL;
    }
}
