package io.mergeq.benchmarks.cluster;

import com.google.common.base.Verify;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;

/** Times status and list requests on every coordinator in turn, between writes, and checks the answers. */
final class HistoryReads {
    private static final int PAGE_SIZE = 100;

    private final SplittableRandom random = new SplittableRandom();
    private final HistoryGenerator generator = new HistoryGenerator();
    private final Map<String, Latencies> latencies = new LinkedHashMap<>();
    private final int finalCount;

    HistoryReads(int finalCount) {
        this.finalCount = finalCount;
    }

    /** Returns the latencies by kind of request, which are valid until the next call. */
    Map<String, Latencies> measureRequests(List<QueueClient> clients, int roundCount) {
        latencies.clear();
        for (int round = 0; round < roundCount; round++) {
            QueueClient client = clients.get(round % clients.size());
            String id = UUID.randomUUID().toString();
            client.submitChange(
                    new SubmitRequest(id, null, null, List.of(id), 1, null, SimulationSpec.of(1, 0, List.of())));
            client.cancelChange(id);
            measureRound(client);
        }
        return latencies;
    }

    private void measureRound(QueueClient client) {
        measureStatus("status of a final change", client, random.nextInt(finalCount));
        measureStatus(
                "status of a pending change",
                client,
                finalCount + random.nextInt(HistoryGenerator.PENDING_CHANGE_COUNT));
        measureRequest("status of the queue", client::getQueueSummary);
        for (ChangeState state : List.of(ChangeState.PENDING, ChangeState.LANDED)) {
            List<ChangeSummary> changes =
                    measureList("list 100 " + ApiJson.formatEnum(state), client, new ChangeFilter(state, null, null));
            Verify.verify(
                    changes.stream().filter(change -> change.state() == state).count() == PAGE_SIZE);
        }
        String author = generator.drawAuthor();
        Verify.verify(measureList("list 100 of one author", client, new ChangeFilter(null, author, null)).stream()
                .allMatch(change -> change.author().equals(author)));
        String target = generator.drawTarget();
        measureList("list of one target", client, new ChangeFilter(null, null, target)).stream()
                .findFirst()
                .ifPresent(change ->
                        Verify.verify(client.getChange(change.id()).targets().contains(target)));
    }

    private void measureStatus(String name, QueueClient client, int sequence) {
        Verify.verify(measureRequest(
                                name,
                                () -> client.getChange(
                                        HistoryGenerator.createId(sequence).value()))
                        .sequence()
                == sequence);
    }

    private List<ChangeSummary> measureList(String name, QueueClient client, ChangeFilter filter) {
        return measureRequest(name, () -> client.listChanges(filter, null, PAGE_SIZE))
                .changes();
    }

    private <T> T measureRequest(String name, Supplier<T> request) {
        long startNs = System.nanoTime();
        T response = request.get();
        latencies.computeIfAbsent(name, unused -> new Latencies()).addSample((System.nanoTime() - startNs) / 1e6);
        return response;
    }
}
