package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.ArrayList;
import java.util.List;

/** Creates logs in which change {@code index} lands, fails or is cancelled according to {@code index % 3}. */
final class SampleLog {
    private static final SessionId SESSION = new SessionId("session-1");

    private SampleLog() {}

    /** Returns a log that uses every command and emits every event of format version 1. */
    static List<CommandBatch> createEntries(int changeCount) {
        List<CommandBatch> entries = new ArrayList<>();
        appendEntry(entries, new Command.InitializeQueue(8), new Command.OpenSession(SESSION, "worker-1", 8));
        appendEntry(entries, createSubmission(0));
        for (int index = 0; index < changeCount; index++) {
            ChangeId id = createId(index);
            BuildId build = new BuildId(2L * index + 1);
            BuildId hedge = new BuildId(2L * index + 2);
            appendEntry(
                    entries,
                    createSubmission(index + 1),
                    new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()),
                    new Command.FundBuild(id, BuildKind.HEDGE, List.of()));
            switch (index % 3) {
                case 0 -> {
                    appendEntry(
                            entries,
                            new Control.PauseLanding("release", "admin"),
                            createReport(build, BuildResult.PASSED));
                    appendEntry(entries, new Command.PreemptBuild(hedge), new Control.ResumeLanding("admin"));
                    appendEntry(entries, createReport(hedge, BuildResult.CANCELLED));
                }
                case 1 -> {
                    appendEntry(
                            entries, createReport(build, BuildResult.FAILED), createReport(hedge, BuildResult.FAILED));
                    appendEntry(entries, new Command.FailChange(id, createId(index - 1)));
                }
                default -> {
                    appendEntry(entries, new Command.CancelChange(id, "submitter", false));
                    appendEntry(
                            entries, createReport(build, BuildResult.CANCELLED), createReport(hedge, BuildResult.LOST));
                }
            }
            appendEntry(entries, createSubmission(index));
        }
        appendEntry(
                entries,
                new Control.SetBudget(4, "admin"),
                new Control.SetChangeUrgent(createId(changeCount), true, "admin"),
                new Control.SetWorkerDrained("worker-1", true, "admin"),
                new Command.SetSessionSuspected(SESSION, true));
        appendEntry(entries, new Command.CloseSession(SESSION));
        return entries;
    }

    static ChangeId createId(int index) {
        return new ChangeId("c" + index);
    }

    /** Applies {@code entries}, none of whose commands may be rejected. */
    static List<Transition> applyEntries(QueueStore store, List<CommandBatch> entries) {
        List<Transition> transitions = new ArrayList<>();
        entries.forEach(entry -> store.applyEntry(entry, transitions::add));
        assertThat(transitions).allMatch(transition -> transition.rejection() == null);
        return transitions;
    }

    private static Command createSubmission(int index) {
        ChangeSpec spec = new ChangeSpec(
                createId(index),
                index % 2 == 0 ? "li" : "liL",
                "梧桐 " + index,
                List.of("shared", "t" + index),
                index,
                null);
        Payload payload = new Payload("simulation/1", "{}", List.of(createId(0)));
        return new Command.SubmitChange(new Submission(spec, payload, "submitter", "digest" + index));
    }

    private static Command createReport(BuildId build, BuildResult result) {
        List<String> failedTargets = result == BuildResult.FAILED ? List.of("shared") : List.of();
        return new Command.FinishBuild(build, SESSION, new BuildReport(result, failedTargets, "message"));
    }

    private static void appendEntry(List<CommandBatch> entries, Command... commands) {
        entries.add(new CommandBatch(1_000L * (entries.size() + 1), List.of(commands)));
    }
}
