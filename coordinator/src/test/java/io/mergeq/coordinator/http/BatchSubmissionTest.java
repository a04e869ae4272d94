package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static io.mergeq.coordinator.http.ServerFixture.parseError;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ApiJson;
import io.mergeq.api.BatchSubmitRequest;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitRequest;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSubmissionTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @Test
    void acceptsInOrderAndReportsEachRejection() {
        server.client.submitChange(createRequest("a", "x"));
        List<SubmitRequest> batch = List.of(createRequest("c", "x"), createRequest("a", "y"), createRequest("b", "x"));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(server.client.submitChanges(batch).results())
                    .extracting(result ->
                            result.error() == null ? null : result.error().code())
                    .containsExactly(null, ErrorCode.CONFLICTING_CONTENT, null);
        }
        assertThat(server.client
                        .listChanges(new ChangeFilter(null, null, null), null, 10)
                        .changes())
                .extracting(ChangeSummary::id)
                .containsExactly("a", "c", "b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            null | changes[1]
            {'targets':['x']} | changes[1].id
            {'id':'b','target':['x']} | changes[1].target
            {'id':'b','targets':['x'],'simulation':{'duration_s':1,'flake_target':'y'}} | changes[1].simulation.flake_target
            """)
    void refusesWholeBatchWithAnInvalidChange(String change, String expectedField) throws IOException {
        String body = "{'changes':[{'id':'a','targets':['x'],'simulation':{'duration_s':1}}," + change + "]}";
        assertThat(parseError(server.sendPost("/v1/change-batches", body)).field())
                .isEqualTo(expectedField);
        assertThat(server.client.getQueueSummary().pendingCount()).isZero();
    }

    @Test
    void refusesBatchBeyondThePendingLimitButAcceptsARetry() throws IOException {
        List<SubmitRequest> batch = IntStream.rangeClosed(0, ServerFixture.LIMITS.maxPendingChanges())
                .mapToObj(index -> createRequest("c" + index, "x"))
                .toList();
        // The client would retry this refusal until its timeout.
        HttpResponse<String> refusal =
                server.sendPost("/v1/change-batches", ApiJson.formatJson(new BatchSubmitRequest(batch)));
        assertThat(parseError(refusal).code()).isEqualTo(ErrorCode.QUEUE_FULL);
        assertThat(server.client.getQueueSummary().pendingCount()).isZero();
        for (int attempt = 0; attempt < 2; attempt++) {
            server.client.submitChanges(batch.subList(1, batch.size()));
        }
        assertThat(server.client.getQueueSummary().pendingCount()).isEqualTo(batch.size() - 1);
    }
}
