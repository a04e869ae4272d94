package io.mergeq.codehost.github;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiRun;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Cancels every workflow that the push of a run's branch has started. The App needs write permission for Actions. */
final class ActionsCanceller implements CiCanceller {
    /** GitHub itself ends a cancelled job after this time. What remains has a condition such as {@code always()}. */
    static final Duration FORCE_DELAY = Duration.ofMinutes(5);

    private final JsonClient repository;
    private final Function<List<CiRun>, Map<CiRun, CiObservation>> reader;
    private final BooleanSupplier writePermits;
    private final Ticker ticker;
    private final Cache<Long, Long> requestTimesNsByWorkflow =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

    ActionsCanceller(
            JsonClient repository,
            Function<List<CiRun>, Map<CiRun, CiObservation>> reader,
            BooleanSupplier writePermits,
            Ticker ticker) {
        this.repository = repository;
        this.reader = reader;
        this.writePermits = writePermits;
        this.ticker = ticker;
    }

    @Override
    public Map<CiRun, Progress> cancelRuns(List<CiRun> runs) {
        Map<CiRun, CiObservation> observations = reader.apply(runs);
        return CiCanceller.cancelEachRun(runs, run -> {
            CiObservation observation = observations.get(run);
            return observation == null ? Progress.DEFERRED : cancelRun(run, observation);
        });
    }

    @Override
    public boolean readsCi() {
        return true;
    }

    private Progress cancelRun(CiRun run, CiObservation observation) {
        // A workflow continues after the deletion of its branch, but no longer names it.
        List<Workflow> workflows = observation.workflows().stream()
                .filter(workflow -> workflow.isPushOf(run.branch()) || workflow.isPushOf(""))
                .toList();
        if (workflows.isEmpty()) {
            return Progress.NOT_FOUND;
        }
        for (Workflow workflow : workflows) {
            if (!workflow.hasEnded() && !tryRequestCancellation(workflow.id())) {
                return Progress.DEFERRED;
            }
        }
        return observation.hasPushEnded(workflows) ? Progress.ENDED : Progress.STOPPING;
    }

    /** Returns false if a request is due, but has no permit. */
    private boolean tryRequestCancellation(long workflowId) {
        Long requestTimeNs = requestTimesNsByWorkflow.getIfPresent(workflowId);
        if (requestTimeNs != null && ticker.read() - requestTimeNs < FORCE_DELAY.toNanos()) {
            return true;
        }
        if (!writePermits.getAsBoolean()) {
            return false;
        }
        try {
            repository.sendJson(
                    "POST",
                    "/actions/runs/" + workflowId + (requestTimeNs == null ? "/cancel" : "/force-cancel"),
                    null);
        } catch (CodeHostException e) {
            // GitHub cannot cancel the workflow in its current state. Only a later read shows whether it has ended.
            if (e.getHttpStatus() != 409) {
                throw e;
            }
        }
        requestTimesNsByWorkflow.put(workflowId, ticker.read());
        return true;
    }
}
