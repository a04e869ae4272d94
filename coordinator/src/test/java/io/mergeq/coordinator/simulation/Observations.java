package io.mergeq.coordinator.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.Verdict;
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

    /** The landed changes of all queues. */
    final List<ChangeId> mainline = new ArrayList<>();

    final ListMultimap<QueueName, ChangeId> mainlinesByQueue = ArrayListMultimap.create();
    final Map<BuildId, BuildSpec> fundedBuilds = new HashMap<>();
    final Set<BuildId> chargedBuilds = new LinkedHashSet<>();
    final Map<BuildId, Long> fundingTimesMs = new HashMap<>();
    final Map<BuildId, Long> cancelTimesMs = new HashMap<>();
    final Map<BuildId, Execution> executions = new HashMap<>();
    final List<Execution> runningExecutions = new ArrayList<>();
    private final Map<BuildId, BuildId> buildsByRun = new HashMap<>();
    long nowMs;

    /** When the last fault ended or will end. */
    long faultsEndAtMs;

    void recordEvent(QueueName queue, QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            acceptedChanges.put(accepted.spec().id(), accepted.spec());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            ChangeOutcome outcome = resolved.outcome();
            verdicts.put(outcome.spec().id(), outcome.verdict());
            if (outcome.isLanded()) {
                mainline.add(outcome.spec().id());
                mainlinesByQueue.put(queue, outcome.spec().id());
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

    /**
     * Returns {@code event} as the invariants see it, to which each run of a job is a build. The
     * funding of a build with jobs gives null, because it holds no slot.
     */
    QueueEvent toSlotEvent(QueueEvent event) {
        if (event instanceof QueueEvent.JobUpdated updated) {
            RunRecord run = updated.run();
            RunSpec spec = run.spec();
            buildsByRun.put(spec.id(), spec.build());
            BuildSpec build = new BuildSpec(
                    spec.id(),
                    spec.head(),
                    spec.kind(),
                    0,
                    List.of(),
                    List.of(),
                    0,
                    spec.session(),
                    spec.workerName(),
                    spec.startedAtMs());
            return switch (run.state()) {
                case RUNNING -> new QueueEvent.BuildFunded(build);
                case CANCELLING -> new QueueEvent.BuildCancelRequested(build, run.cancelReason());
                case FINISHED ->
                    new QueueEvent.BuildFinished(build, run.completion().report());
            };
        } else if (event instanceof QueueEvent.BuildFunded funded
                && funded.build().job() != null) {
            fundedBuilds.put(funded.build().id(), funded.build());
            return null;
        }
        return event;
    }

    /** Returns the build {@code id}, or the build of the run {@code id}. */
    BuildSpec getBuild(BuildId id) {
        return fundedBuilds.get(buildsByRun.getOrDefault(id, id));
    }

    /** Counts the changes that have landed from a group. */
    int countGroupLandings() {
        return (int) verdicts.values().stream()
                .filter(verdict -> verdict instanceof Verdict.Landed landed
                        && !fundedBuilds.get(landed.build()).members().isEmpty())
                .count();
    }

    List<Execution> listPasses(BuildId build) {
        return executions.values().stream()
                .filter(execution -> execution.result == BuildResult.PASSED
                        && getBuild(execution.request.id()).id().equals(build))
                .toList();
    }

    /** Returns whether {@code timeoutMs} have passed since {@code startMs} without a fault. */
    boolean hasTimedOut(long startMs, long timeoutMs) {
        return nowMs > Math.max(startMs, faultsEndAtMs) + timeoutMs;
    }
}
