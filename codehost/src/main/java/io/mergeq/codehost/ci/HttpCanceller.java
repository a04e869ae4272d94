package io.mergeq.codehost.ci;

import com.google.common.collect.Streams;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.HttpTemplateClient;
import io.mergeq.config.CiCancellation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Cancels runs with the operator's request. No response confirms an end by itself, because its meaning is unknown here: a run has
 * ended when its checks say so. A build may continue after its first failure, so it gets the request too.
 */
final class HttpCanceller implements CiCanceller {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
    private static final Pattern NUMERIC_SEGMENT = Pattern.compile("/(\\d+)(?=/|$)");

    /** Jenkins answers with a redirection. */
    private static final Set<Integer> REDIRECTION_STATUSES = Set.of(302, 303);

    /** The build is absent, or in no state to be stopped. */
    private static final Set<Integer> INACTIVE_STATUSES = Set.of(404, 409, 422);

    private final CiHost host;
    private final HttpTemplateClient client;
    private final boolean needsNumber;

    HttpCanceller(CiHost host, CiCancellation.HttpRequest request) {
        this.host = host;
        this.client = new HttpTemplateClient(request.template(), REQUEST_TIMEOUT);
        this.needsNumber = request.template().listPlaceholders().contains(CiCancellation.HttpRequest.NUMBER);
    }

    @Override
    public Map<CiRun, Progress> cancelRuns(List<CiRun> runs) {
        Map<CiRun, CiObservation> observations = host.readObservations(runs);
        return CiCanceller.cancelEachRun(runs, run -> {
            CiObservation observation = observations.get(run);
            return observation == null ? Progress.DEFERRED : cancelRun(run, observation);
        });
    }

    private Progress cancelRun(CiRun run, CiObservation observation) {
        CiRunState state = CiRunEvaluator.computeState(run, observation);
        if (state.hasEnded() && state.continuation() == CiObservation.Continuation.NONE) {
            return Progress.ENDED;
        }
        List<String> numbers = needsNumber ? listBuildNumbers(run, observation) : List.of("");
        boolean isStopping = false;
        for (String number : numbers) {
            isStopping |= sendRequest(run, number);
        }
        if (numbers.isEmpty()) {
            return Progress.NOT_FOUND;
        }
        return state.hasEnded() && !isStopping ? Progress.ENDED : Progress.STOPPING;
    }

    /** Only the CI's own reports count, or any writer could have mergeq cancel another build. */
    private static List<String> listBuildNumbers(CiRun run, CiObservation observation) {
        return CiRunEvaluator.listStoppableReports(run, observation).stream()
                .map(report -> report.url().replaceFirst("^[^/]*//[^/]*", "").replaceFirst("[?].*", ""))
                .flatMap(path ->
                        Streams.findLast(NUMERIC_SEGMENT
                                        .matcher(path.replaceFirst("#(?!/).*", ""))
                                        .results())
                                .stream())
                .map(match -> match.group(1))
                .distinct()
                .toList();
    }

    /** Returns false if the CI has answered that it has no such build to stop. */
    private boolean sendRequest(CiRun run, String number) {
        String runId = run.branch().substring(run.branch().lastIndexOf('/') + 1);
        try {
            int status = client.sendRequest(
                    Map.of("branch", run.branch(), "commit", run.commit(), "run", runId, "number", number),
                    response -> REDIRECTION_STATUSES.contains(response.statusCode())
                            || INACTIVE_STATUSES.contains(response.statusCode()));
            return !INACTIVE_STATUSES.contains(status);
        } catch (IOException e) {
            throw new CodeHostException("cannot cancel run " + runId + ": " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CodeHostException("the cancellation of run " + runId + " was interrupted");
        }
    }
}
