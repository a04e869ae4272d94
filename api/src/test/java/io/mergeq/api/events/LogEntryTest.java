package io.mergeq.api.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.mergeq.api.mapping.LogEventMapper;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildCompletion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.InMemoryChangeHistory;
import io.mergeq.core.queue.SequenceIndex;
import io.mergeq.core.queue.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogEntryTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final SequenceIndex SEQUENCE_INDEX = new InMemoryChangeHistory();
    private static final ChangeSpec CHANGE =
            new ChangeSpec(new ChangeId("old-b"), "author", "", List.of("t"), 1, new ChangeId("old-a"));
    private static final WorkerSession SESSION = new WorkerSession(new SessionId("s"), "w", 4, 60_000, true);
    private static final BuildSpec BUILD = new BuildSpec(
            new BuildId(3),
            CHANGE.id(),
            BuildKind.HEDGE,
            0,
            List.of(CHANGE.parent()),
            List.of(),
            0,
            SESSION.id(),
            "w",
            0);
    private static final BuildSpec RUN = new BuildSpec(
            new BuildId(4),
            CHANGE.id(),
            BuildKind.HEDGE,
            0,
            BUILD.assumesNotLanded(),
            BUILD.assumesNotLanded(),
            0,
            SESSION.id(),
            "w",
            0,
            "c0",
            "test",
            BUILD.id());
    private static final List<LandingIntent.Member> MEMBERS = List.of(new LandingIntent.Member(CHANGE.id(), "c1"));
    private static final List<QueueEvent> EVENTS = List.of(
            new QueueEvent.QueueInitialized(8),
            new QueueEvent.ChangeAccepted(CHANGE, 1, "submitter"),
            createResolution(new Verdict.Landed(BUILD.id(), 0)),
            createResolution(
                    new Verdict.Failed(FailureReason.BUILD_FAILED, "message", BUILD.id(), "t", CHANGE.parent())),
            createResolution(new Verdict.Cancelled("admin")),
            new QueueEvent.BuildFunded(BUILD),
            new QueueEvent.BuildCancelRequested(BUILD, CancelReason.REFUTED),
            new QueueEvent.BuildFinished(BUILD, new BuildReport(BuildResult.FAILED, List.of("t"), "message")),
            new QueueEvent.JobsRequired(List.of(new RequiredJob("test", "make", List.of("linux"), List.of("t")))),
            new QueueEvent.JobUpdated(new BuildRecord(RUN, null, null, List.of())),
            new QueueEvent.JobUpdated(new BuildRecord(RUN, CancelReason.OTHER_JOB_FAILED, null, List.of())),
            new QueueEvent.JobUpdated(new BuildRecord(
                    RUN, null, new BuildCompletion(BuildReport.of(BuildResult.PASSED), 1, false), List.of())),
            new QueueEvent.SessionOpened(SESSION),
            new QueueEvent.SessionSuspicionChanged(SESSION),
            new QueueEvent.SessionClosed(SESSION),
            new QueueEvent.ControlApplied(new Control.SetBudget(9, "admin")),
            new QueueEvent.ControlApplied(new Control.PauseLanding("release", "admin", false)),
            new QueueEvent.ControlApplied(new Control.ResumeLanding("admin")),
            new QueueEvent.ControlApplied(new Control.PauseLanding("incident", "admin", true)),
            new QueueEvent.ChangeMoved(CHANGE.id(), CHANGE.parent()),
            new MainlineEvent.MainlineUpdated(
                    new MainlineUpdate("c0", "c1", true, List.of("t"), false, MEMBERS, List.of())),
            new MainlineEvent.MainlineBroken(new MainlineBreakage("c1", BUILD.id(), List.of("t"))),
            new MainlineEvent.MainlineVerified(BUILD.id()),
            new MainlineEvent.LandingBegun(new LandingIntent("i", "c0", "", 0, MEMBERS)),
            new MainlineEvent.LandingAbandoned("i", "reason"),
            new MainlineEvent.BuildsInvalidated(CHANGE.id()),
            new MainlineEvent.ChangeHeld(CHANGE.id(), HoldReason.MAINLINE_BROKEN),
            new MainlineEvent.ChangeReleased(CHANGE.id(), 2, List.of("t")),
            new QueueEvent.ControlApplied(new Control.SetWorkerDrained("w", true, "admin")),
            new QueueEvent.ControlApplied(new Control.SetChangeUrgent(CHANGE.id(), true, "admin")));

    @Test
    void roundTripsEveryQueueEvent() throws IOException {
        assertThat(EVENTS)
                .<Class<?>>extracting(Object::getClass)
                .containsAll(Stream.of(QueueEvent.class.getPermittedSubclasses())
                        .filter(Class::isRecord)
                        .toList())
                .contains(MainlineEvent.class.getPermittedSubclasses());
        for (QueueEvent event : EVENTS) {
            LogEntry entry = LogEventMapper.toLogEntry(1500, event, SEQUENCE_INDEX);
            assertThat(MAPPER.readValue(MAPPER.writeValueAsString(entry), LogEntry.class))
                    .isEqualTo(entry);
        }
    }

    @Test
    void mapsEveryChangeIdAndNothingElse() {
        for (QueueEvent event : EVENTS) {
            LogEntry entry = LogEventMapper.toLogEntry(0, event, SEQUENCE_INDEX);
            LogEntry renamed = new LogEntry(0, entry.event().mapChangeIds(id -> "new-" + id));
            assertThat(renamed.toJson().toString())
                    .isEqualTo(entry.toJson().toString().replace("old-", "new-old-"));
        }
    }

    @Test
    void writesFlatJson() throws IOException {
        assertThat(MAPPER.writeValueAsString(LogEventMapper.toLogEntry(
                        1_800_000_000_500L, new QueueEvent.BuildFunded(BUILD), SEQUENCE_INDEX)))
                .isEqualTo("""
                {"time_s":1800000000.500,"type":"build_funded","build":"b3","head":"old-b","kind":"hedge",\
                "assumes_landed":["old-a"],"assumes_not_landed":[],"session":"s","worker":"w"}""");
    }

    @Test
    void acceptsUnknownTypesAndRejectsMissingFields() throws IOException {
        assertThat(MAPPER.readValue("{\"time_s\":1,\"type\":\"future\",\"x\":1}", LogEntry.class)
                        .event())
                .isEqualTo(new LogEvent.Unknown());
        assertThatThrownBy(() -> MAPPER.readValue("{\"time_s\":1,\"type\":\"change_cancelled\"}", LogEntry.class))
                .hasMessageContaining("change is required");
    }

    private static QueueEvent createResolution(Verdict verdict) {
        return new QueueEvent.ChangeResolved(new ChangeOutcome(CHANGE, 1, 0, 0, verdict, List.of()));
    }
}
