package io.mergeq.coordinator.simulation;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What has really happened so far. The {@link Monitor} writes it and the invariants read it. */
final class Observations {
    final Map<ChangeId, ChangeSpec> acceptedChanges = new LinkedHashMap<>();
    final Map<ChangeId, Verdict> verdicts = new HashMap<>();
    final List<ChangeId> mainline = new ArrayList<>();
    final Map<BuildId, BuildSpec> fundedBuilds = new HashMap<>();
    final Set<BuildId> chargedBuilds = new LinkedHashSet<>();
    final Map<BuildId, Long> fundingTimesMs = new HashMap<>();
    final Map<BuildId, Long> cancelTimesMs = new HashMap<>();
    final Map<BuildId, Execution> executions = new HashMap<>();
    final List<Execution> runningExecutions = new ArrayList<>();
    long nowMs;

    /** When the last fault ended or will end. */
    long faultsEndAtMs;

    void recordEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            acceptedChanges.put(accepted.spec().id(), accepted.spec());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            ChangeOutcome outcome = resolved.outcome();
            verdicts.put(outcome.spec().id(), outcome.verdict());
            if (outcome.isLanded()) {
                mainline.add(outcome.spec().id());
            }
        } else if (event instanceof QueueEvent.BuildFunded funded) {
            fundedBuilds.put(funded.build().id(), funded.build());
            fundingTimesMs.put(funded.build().id(), nowMs);
            chargedBuilds.add(funded.build().id());
        } else if (event instanceof QueueEvent.BuildCancelRequested request) {
            cancelTimesMs.put(request.build().id(), nowMs);
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            chargedBuilds.remove(finished.build().id());
        }
    }

    /** Returns whether {@code timeoutMs} have passed since {@code startMs} without a fault. */
    boolean hasTimedOut(long startMs, long timeoutMs) {
        return nowMs > Math.max(startMs, faultsEndAtMs) + timeoutMs;
    }
}
