package io.mergeq.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerTest {
    private static final SessionId SESSION = new SessionId("s1");
    private static final BuildId BUILD = new BuildId(7);

    @TempDir
    Path dataDirectory;

    private ActivityLog activityLog;
    private WorkerFixture fixture;

    @BeforeEach
    void startWorker() {
        activityLog =
                new ActivityLog(dataDirectory, Clock.fixed(Instant.EPOCH, ZoneOffset.UTC), new VirtualEventLoop());
        activityLog.recordWorkerStart("worker", 4);
        fixture = new WorkerFixture(activityLog);
    }

    @AfterEach
    void closeActivityLog() throws IOException {
        activityLog.close();
    }

    @Test
    void noBuildStartsBeforeTheFirstGrant() throws IOException {
        deliverStart(1);
        assertThat(readActivity("build_started")).isEmpty();
    }

    @Test
    void lastReportOfAJobClosesItsSession() {
        fixture = new WorkerFixture(
                activityLog, Optional.of(new JobLimits(Duration.ofMinutes(1), Duration.ofMillis(500))));
        fixture.loop.advanceTime(0);
        deliverGrant(0, BUILD);
        deliverStart(1);
        fixture.loop.advanceTime(1_100);

        assertThat(fixture.getMessages(WorkerMessage.ReportBuild.class))
                .startsWith(new WorkerMessage.ReportBuild(SESSION, BUILD, BuildReport.of(BuildResult.PASSED), true));
        assertThat(fixture.getMessages(WorkerMessage.CloseSession.class))
                .containsOnly(new WorkerMessage.CloseSession(SESSION, true));
    }

    @Test
    void repeatedAndLateDispatchesStartNothing() throws IOException {
        deliverGrant(0, BUILD);
        deliverStart(1);
        deliverStart(1);
        fixture.loop.advanceTime(1_100);
        deliverStart(1);
        deliverGrant(1_000);
        deliverStart(1);
        deliverGrant(500, BUILD);
        deliverStart(1);

        assertThat(readActivity("build_started"))
                .singleElement()
                .hasToString(
                        "{\"format\":\"mergeq-activity/1\",\"sequence\":1,\"time_ms\":0,\"type\":\"build_started\",\"session\":\"s1\","
                                + "\"lease_deadline_ms\":60000,\"build\":\"b7\",\"head\":\"c1\",\"kind\":\"speculative\",\"ordinal\":0,\"tree\":[\"c1\"]}");
    }

    @Test
    void cancelThatOvertakesItsDispatchPreventsTheStart() throws IOException {
        deliverGrant(0, BUILD);
        fixture.deliverMessage(new CoordinatorMessage.CancelBuild(SESSION, BUILD));
        deliverStart(1);

        assertThat(getReportedResults()).containsExactly(BuildResult.CANCELLED);
        assertThat(readActivity("build_started")).isEmpty();
    }

    @Test
    void reportIsResentUntilAGrantOmitsTheBuild() {
        deliverGrant(0, BUILD);
        deliverStart(0.1);
        fixture.loop.advanceTime(1_000);
        assertThat(getReportedResults()).hasSize(3).containsOnly(BuildResult.PASSED);

        deliverGrant(1_000);
        fixture.loop.advanceTime(1_000);
        assertThat(getReportedResults()).hasSize(3);
    }

    @Test
    void leaseCountsFromWhenTheHeartbeatWasSent() {
        fixture.loop.advanceTime(40_000);
        deliverGrant(0, BUILD);
        deliverStart(1_000);
        fixture.loop.advanceTime(20_000);

        assertThat(getReportedResults()).containsExactly(BuildResult.LOST);
        assertThat(fixture.messages).contains(new WorkerMessage.CloseSession(SESSION, false));
        assertThat(fixture.getMessages(WorkerMessage.Heartbeat.class))
                .last()
                .matches(
                        heartbeat -> heartbeat.opening() && !heartbeat.session().equals(SESSION));
    }

    @Test
    void workerPausedPastItsLeaseIgnoresBufferedMessages() throws IOException {
        deliverGrant(0, BUILD);
        fixture.loop.advanceTime(30_000);
        fixture.loop.skipTime(31_000);
        deliverGrant(30_000, BUILD);
        deliverStart(1);

        assertThat(readActivity("build_started")).isEmpty();
        assertThat(readActivity("session_ending")).hasSize(1);
    }

    @Test
    void buildThatOutlastsTheLeaseOfAPausedWorkerGivesNoResult() throws IOException {
        deliverGrant(0, BUILD);
        deliverStart(70);
        fixture.loop.skipTime(100_000);
        fixture.loop.advanceTime(Worker.HEARTBEAT_INTERVAL_MS);

        assertThat(readActivity("build_stopped"))
                .extracting(record -> record.get("result").asText())
                .containsExactly("lost");
        assertThat(getReportedResults()).noneMatch(BuildResult::isConclusive);
        assertThat(fixture.messages).contains(new WorkerMessage.CloseSession(SESSION, false));
    }

    @Test
    void sessionThatMayHaveExpiredIsUsedOnlyAfterTheGrantOfALaterHeartbeat() throws IOException {
        fixture.loop.advanceTime(70_000);
        deliverGrant(69_500, BUILD);
        deliverGrant(70_000, BUILD);
        deliverStart(1);
        assertThat(readActivity("build_started")).isEmpty();

        fixture.loop.advanceTime(WorkerFixture.LEASE_MS);
        deliverGrant(fixture.loop.getNowMs(), BUILD);
        deliverStart(1);
        assertThat(readActivity("build_started")).isEmpty();

        fixture.loop.advanceTime(500);
        deliverGrant(fixture.loop.getNowMs(), BUILD);
        deliverStart(1);
        assertThat(readActivity("build_started")).hasSize(1);
        assertThat(fixture.messages).doesNotContain(new WorkerMessage.CloseSession(SESSION, false));
    }

    @Test
    void buildReleasedBeforeTheFirstGrantIsNotStarted() throws IOException {
        deliverGrant(0);
        deliverStart(1);

        assertThat(readActivity("build_started")).isEmpty();
    }

    @Test
    void workerTriesEveryCoordinatorWhenNoneAcknowledges() {
        fixture.loop.advanceTime(FailoverConnection.ACKNOWLEDGEMENT_TIMEOUT_MS - 1);
        assertThat(fixture.connectedIndexes).hasSize(1);
        fixture.loop.advanceTime(3_000);
        assertThat(fixture.connectedIndexes).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void heartbeatsRepeatAFailureUntilOneIsAnswered() {
        SimulatedFarm farm = new SimulatedFarm(1, 0, List.of(), null, null, /* testReports= */ true);
        SimulationSpec spec = SimulationSpec.of(10, 0, List.of(new Defect("t1", null, null, 0.12)))
                .withEnvironment(new SimulationEnvironment(0, null, 0, 1, List.of(), farm));
        deliverGrant(0, BUILD);
        fixture.deliverMessage(new CoordinatorMessage.StartBuild(SESSION, WorkerFixture.createRequest(BUILD, spec)));
        fixture.loop.advanceTime(1_000);
        assertThat(getLastHeartbeat().failures()).isEmpty();
        long earlierHeartbeatMs = getLastHeartbeat().sentAtMs();

        fixture.loop.advanceTime(700);
        deliverGrant(earlierHeartbeatMs, BUILD);
        fixture.loop.advanceTime(1_000);

        WorkerMessage.Heartbeat heartbeat = getLastHeartbeat();
        assertThat(heartbeat.failures())
                .extracting(WorkerMessage.RunFailures::build)
                .containsExactly(BUILD);
        assertThat(heartbeat.failures().get(0).tests())
                .extracting(FailedTest::target)
                .containsExactly("t1");
        assertThat(WorkerMessageCodec.decodeMessage(WorkerMessageCodec.encodeMessage(heartbeat)))
                .isEqualTo(heartbeat);
        deliverGrant(heartbeat.sentAtMs(), BUILD);
        fixture.loop.advanceTime(1_000);
        assertThat(getLastHeartbeat().failures()).isEmpty();
        assertThat(getReportedResults()).isEmpty();
    }

    private WorkerMessage.Heartbeat getLastHeartbeat() {
        return Iterables.getLast(fixture.getMessages(WorkerMessage.Heartbeat.class));
    }

    private void deliverGrant(long heartbeatSentAtMs, BuildId... runningBuilds) {
        fixture.deliverMessage(new CoordinatorMessage.GrantLease(
                SESSION, heartbeatSentAtMs, WorkerFixture.LEASE_MS, BUILD.value(), List.of(runningBuilds), List.of()));
    }

    private void deliverStart(double durationS) {
        fixture.deliverMessage(
                new CoordinatorMessage.StartBuild(SESSION, WorkerFixture.createRequest(BUILD, durationS)));
    }

    private List<BuildResult> getReportedResults() {
        return fixture.getMessages(WorkerMessage.ReportBuild.class).stream()
                .map(message -> message.report().result())
                .toList();
    }

    private List<JsonNode> readActivity(String type) throws IOException {
        List<JsonNode> records = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(Files.readAllBytes(dataDirectory.resolve(ActivityLog.FILE_NAME)))
                .readAll();
        return records.stream()
                .filter(record -> record.get("type").asText().equals(type))
                .toList();
    }
}
