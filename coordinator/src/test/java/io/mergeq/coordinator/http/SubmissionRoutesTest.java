package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static io.mergeq.coordinator.http.ServerFixture.parseError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.Limits;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubmissionRoutesTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @Test
    void acceptsRetryWithReorderedKeysAndTargetsAndExplicitDefaults() {
        server.client.submitChange(createRequest("a", "x", "y"));
        HttpResponse<String> retry = server.sendPost(
                "/v1/changes",
                "\uFEFF{'simulation':{'flake_probability':0,'duration_s':12345},\r\n'targets':['y','x','y'],'author':'alice','id':'a'}");
        assertThat(retry.statusCode()).isEqualTo(200);
        assertThat(server.client.getQueueSummary().pendingCount()).isEqualTo(1);
        assertErrorCode(ErrorCode.CONFLICTING_CONTENT, () -> server.client.submitChange(createRequest("a", "x")));
    }

    @Test
    void refusesBranchWithoutRepositoryOrWithInvalidName() {
        String path = "/v1/branch-submissions";
        assertThat(server.sendPost(path, "{'id':'a','ref':'b'}").body())
                .contains("requires a cluster with a repository");
        assertThat(server.sendPost(path, "{'id':'a','ref':'b c'}").body()).contains("valid git branch name");
        assertThat(server.sendPost(path, "{'id':'a','ref':'b','targets':['x']}").body())
                .contains("\"field\":\"targets\"");
    }

    @Test
    void servesEveryAcceptedIdInUrls() {
        for (String id : List.of(
                "a/b",
                "/",
                "a/cancel",
                "../../../x",
                "a//b/",
                "...",
                "..;",
                "a b",
                " a ",
                "a+b",
                "a%2Bb",
                "a%2Fb",
                "100%",
                "%u0041",
                "a?b=c#d",
                "a;b",
                "a\\b",
                "-x",
                "*",
                "{id}",
                "<b>\"'",
                "变更😀",
                "变".repeat(ApiLimits.MAX_ID_LENGTH))) {
            server.client.submitChange(createRequest(id, "x"));
            assertThat(server.client.getChange(id).id()).isEqualTo(id);
            assertThat(server.client.cancelChange(id).id()).isEqualTo(id);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'targets':['x']} | id | is required
            {'id':7} | id | must be a string
            {'id':'..'} | id | must not be
            {'id':'a\\u001b'} | id | control characters
            {'id':'a\\ud800'} | id | surrogate
            {'id':'a','targets':[]} | targets | at least one
            {'id':'a','targets':'x'} | targets | must be an array
            {'id':'a','targets':['x',null]} | targets[1] | is required
            {'id':'a','target':['x']} | target | not a known field
            {'id':'a','targets':['x']} | simulation | is required
            {'lines_changed':'3'} | lines_changed | must be an integer
            {'lines_changed':1.5} | lines_changed | must be an integer
            {'lines_changed':99999999999} | lines_changed | out of range
            {'simulation':{'duration_s':-1}} | simulation.duration_s | must be between
            {'simulation':{'duration':1}} | simulation.duration | not a known field
            {'id':'a','targets':['x'],'simulation':{'duration_s':1,'flake_target':'y'}} | simulation.flake_target | one of
            {'id':'a','targets':['x'],'parent':'p','simulation':{'duration_s':1}} | parent | does not exist
            """)
    void namesInvalidField(String body, String expectedField, String expectedMessage) throws IOException {
        ApiError error = parseError(server.sendPost("/v1/changes", body));
        assertThat(error.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(error.message()).contains(expectedField, expectedMessage);
        assertThat(error.field()).isEqualTo(expectedField);
    }

    @Test
    void refusesMalformedDocuments() throws IOException {
        for (String body :
                List.of("", "null", "[]", "{", "{} {}", "{'id':'a','id':'b'}", "{'id':" + "[".repeat(10_000))) {
            ApiError error = parseError(server.sendPost("/v1/changes", body));
            assertThat(error.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
            assertThat(error.message()).contains("JSON").doesNotContain("REDACTED");
        }
    }

    @Test
    void refusesOversizedRequests() throws IOException {
        byte[] body = new byte[ServerFixture.LIMITS.maxRequestBytes() + 1];
        assertThat(parseError(server.sendPost("/v1/changes", BodyPublishers.ofByteArray(body)))
                        .code())
                .isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
        assertThat(parseError(server.sendPost(
                                "/v1/changes", BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))))
                        .code())
                .isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
        String[] targets = IntStream.rangeClosed(0, ServerFixture.LIMITS.maxTargetsPerChange())
                .mapToObj(index -> "t" + index)
                .toArray(String[]::new);
        assertThatThrownBy(() -> server.client.submitChange(createRequest("a", targets)))
                .hasMessageContaining("targets must have at most 50");
    }

    @Test
    void reportsOversizedBodyToClientThatReadsOnlyAfterWriting() {
        String[] targets = IntStream.range(0, 10_000)
                .mapToObj(index -> "t".repeat(900) + index)
                .toArray(String[]::new);
        assertErrorCode(ErrorCode.REQUEST_TOO_LARGE, () -> server.client.submitChange(createRequest("a", targets)));
    }

    @Test
    void refusesOnlyNewIdsWhenQueueIsFull() throws IOException {
        server.client.submitChange(createRequest("final", "x"));
        server.client.cancelChange("final");
        for (int index = 0; index < ServerFixture.LIMITS.maxPendingChanges(); index++) {
            server.client.submitChange(createRequest("c" + index, "x"));
        }
        HttpResponse<String> refusal = server.sendPost("/v1/changes", ApiJson.formatJson(createRequest("new", "x")));
        assertThat(parseError(refusal).code()).isEqualTo(ErrorCode.QUEUE_FULL);
        assertThat(refusal.headers().firstValue("Retry-After")).contains("5");
        assertThat(server.client.submitChange(createRequest("c0", "x")).id()).isEqualTo("c0");
        assertThat(server.client.submitChange(createRequest("final", "x")).id()).isEqualTo("final");
    }

    @Test
    void refusesOnlyLargeBodiesWhileTooManyAreInFlight() throws IOException {
        Limits limits = new Limits(32 << 20, 50, 40);
        try (ServerFixture fixture =
                new ServerFixture(ClusterDefinition.createOnFreePorts(1, 10), Path.of("unused"), limits)) {
            String body = ApiJson.formatJson(createRequest("a", "x")) + " ".repeat(1 << 20);
            HttpRequest request = fixture.createBuilder("/v1/changes", "alice")
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            fixture.service.quorum = new CompletableFuture<>();
            var responses = Stream.generate(
                            () -> ServerFixture.HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
                    .limit(3)
                    .toList();
            CompletableFuture.anyOf(responses.toArray(CompletableFuture<?>[]::new))
                    .join();

            assertThat(parseError(fixture.sendPost("/v1/changes", "{}")).code()).isEqualTo(ErrorCode.INVALID_REQUEST);
            fixture.service.quorum.complete(null);
            assertThat(responses)
                    .map(response -> response.join().statusCode())
                    .containsExactlyInAnyOrder(200, 200, 429);
            assertThat(fixture.sendPost("/v1/changes", body).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void splitsABatchThatExceedsTheDefaultRequestSize() {
        ChangeSpec spec = new ChangeSpec(new ChangeId("large"), "author", "", List.of("target"), 1, null);
        Submission submission = new Submission(spec, new Payload("test", "x".repeat(1 << 20), List.of()), "author", "");

        assertThat(SubmissionRoutes.splitBatch(Collections.nCopies(12, submission)))
                .map(List::size)
                .containsExactly(5, 5, 2);
    }
}
