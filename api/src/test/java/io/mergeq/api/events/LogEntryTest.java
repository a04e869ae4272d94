package io.mergeq.api.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.mapping.FreezeMapper;
import io.mergeq.api.mapping.LogEventMapper;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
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
    private static final RunSpec RUN =
            new RunSpec(new BuildId(4), BUILD.id(), CHANGE.id(), BuildKind.HEDGE, "test", SESSION.id(), "w", 0);
    private static final List<LandingIntent.Member> MEMBERS = List.of(new LandingIntent.Member(CHANGE.id(), "c1"));
    private static final List<QueueEvent> EVENTS = List.of(
            new QueueEvent.QueueInitialized(8),
            new QueueEvent.ChangeAccepted(CHANGE, 1, "submitter"),
            createResolution(new Verdict.Landed(BUILD.id(), 0)),
            createResolution(
                    new Verdict.Failed(FailureReason.BUILD_FAILED, "message", BUILD.id(), "t", CHANGE.parent())),
            createResolution(new Verdict.Cancelled("admin")),
            new QueueEvent.BuildFunded(BUILD),
            new QueueEvent.TargetFailed(BUILD, "t", List.of("Suite#case")),
            new QueueEvent.BuildCancelRequested(BUILD, CancelReason.REFUTED),
            new QueueEvent.BuildFinished(BUILD, new BuildReport(BuildResult.FAILED, List.of("t"), "message")),
            new QueueEvent.JobsRequired(List.of(new RequiredJob("test", "make", List.of("linux"), List.of("t")))),
            new QueueEvent.JobUpdated(new RunRecord(RUN, null, null, null)),
            new QueueEvent.JobUpdated(new RunRecord(RUN, CancelReason.OTHER_JOB_FAILED, null, null)),
            new QueueEvent.JobUpdated(
                    new RunRecord(RUN, null, new BuildCompletion(BuildReport.of(BuildResult.PASSED), 1, false), null)),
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
            new MainlineEvent.MainlineRecovered(BUILD.id()),
            new MainlineEvent.LandingBegun(new LandingIntent("i", "c0", "", 0, MEMBERS)),
            new MainlineEvent.LandingAbandoned("i", "reason"),
            new MainlineEvent.BuildsInvalidated(CHANGE.id()),
            new MainlineEvent.CiOutageChanged(true),
            new MainlineEvent.ChangeSeparated(CHANGE.id(), "it does not merge"),
            new MainlineEvent.ChangeHeld(CHANGE.id(), HoldReason.MAINLINE_BROKEN),
            new MainlineEvent.ChangeReleased(CHANGE.id(), 2, List.of("t")),
            new QueueEvent.ControlApplied(new Control.ResolveRollback("c0", MainlineRollback.Action.PUSH, "admin")),
            new QueueEvent.ControlApplied(new Control.RequireConfirmation("restore")),
            new QueueEvent.ControlApplied(new Control.SetFreezeWindow(
                    FreezeMapper.toWindow(new FreezeWindowRequest("night", "22:00", "06:00", "UTC", null, null)),
                    "admin")),
            new QueueEvent.ControlApplied(new Control.LiftFreeze(true, "admin")),
            new QueueEvent.ControlApplied(new Control.RemoveFreezeWindow("night", "admin")),
            new QueueEvent.ControlApplied(new Control.QuarantineTest("a#b", 9, "slow", "admin")),
            new QueueEvent.ControlApplied(new Control.EndTestQuarantine("a#b", "admin")),
            new QueueEvent.ControlApplied(new Control.ConfirmChanges(List.of(CHANGE.id()), "admin")),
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
            LogEntry entry = LogEventMapper.toLogEntry(1500, new QueueName("release/1"), event, SEQUENCE_INDEX);
            assertThat(MAPPER.readValue(MAPPER.writeValueAsString(entry), LogEntry.class))
                    .isEqualTo(entry);
        }
    }

    @Test
    void mapsEveryChangeIdAndNothingElse() {
        for (QueueEvent event : EVENTS) {
            LogEntry entry = LogEventMapper.toLogEntry(0, QueueName.DEFAULT, event, SEQUENCE_INDEX);
            LogEntry renamed = new LogEntry(0, entry.event().mapChangeIds(id -> "new-" + id));
            assertThat(renamed.toJson().toString())
                    .isEqualTo(entry.toJson().toString().replace("old-", "new-old-"));
        }
    }

    @Test
    void writesFlatJson() throws IOException {
        assertThat(MAPPER.writeValueAsString(LogEventMapper.toLogEntry(
                        1_800_000_000_500L, QueueName.DEFAULT, new QueueEvent.BuildFunded(BUILD), SEQUENCE_INDEX)))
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
