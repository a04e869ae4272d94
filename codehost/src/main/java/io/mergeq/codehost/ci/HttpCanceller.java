package io.mergeq.codehost.ci;

import com.google.common.collect.Streams;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.HttpTemplateClient;
import io.mergeq.config.CiCancellation;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Cancels runs with the operator's request. No response confirms anything, because its meaning is unknown here: a run has ended
 * when its checks say so.
 */
final class HttpCanceller implements CiCanceller {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
    private static final Pattern NUMERIC_SEGMENT = Pattern.compile("/(\\d+)(?=/|$)");

    /** Jenkins answers with a redirection. The others mean that the build is absent, or in no state to be stopped. */
    private static final Set<Integer> ACCEPTED_STATUSES = Set.of(302, 303, 404, 409, 422);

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
        Map<CiRun, Progress> progress = new HashMap<>();
        for (CiRun run : runs) {
            CiObservation observation = observations.get(run);
            progress.put(run, observation == null ? Progress.DEFERRED : cancelRun(run, observation));
        }
        return progress;
    }

    private Progress cancelRun(CiRun run, CiObservation observation) {
        CiRunState state = CiRunEvaluator.computeState(run, observation);
        if (state.hasEnded()) {
            return Progress.ENDED;
        }
        List<String> numbers = needsNumber ? listBuildNumbers(run, observation, state) : List.of("");
        for (String number : numbers) {
            sendRequest(run, number);
        }
        return numbers.isEmpty() ? Progress.NOT_FOUND : Progress.STOPPING;
    }

    /** Only the CI's own reports count, or any writer could have mergeq cancel another build. */
    private static List<String> listBuildNumbers(CiRun run, CiObservation observation, CiRunState state) {
        return observation.reports().stream()
                .filter(report -> report.reporter().equals(run.reporter())
                        && !state.checks()
                                .getOrDefault(report.check(), CheckState.PASSED)
                                .hasEnded())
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

    private void sendRequest(CiRun run, String number) {
        String runId = run.branch().substring(run.branch().lastIndexOf('/') + 1);
        try {
            client.sendRequest(
                    Map.of("branch", run.branch(), "commit", run.commit(), "run", runId, "number", number),
                    response -> ACCEPTED_STATUSES.contains(response.statusCode()));
        } catch (IOException e) {
            throw new CodeHostException("cannot cancel run " + runId + ": " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CodeHostException("the cancellation of run " + runId + " was interrupted");
        }
    }
}
