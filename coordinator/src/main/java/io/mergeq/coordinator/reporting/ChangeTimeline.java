package io.mergeq.coordinator.reporting;

import com.google.common.collect.Lists;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeExplanation.BuildNote;
import io.mergeq.api.ChangeExplanation.HistoryEntry;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.TestResults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the event log knows of one change, and its state does not: its past holds, urgencies and failed groups. */
final class ChangeTimeline {
    private static final String CLEARED_URGENCY =
            "mergeq cleared its urgency and moved it back. It does that instead of"
                    + " failing a change that may need an earlier one, and while the git remote keeps refusing a change.";

    private final List<HistoryEntry> entries = new ArrayList<>();
    private final List<BuildRecord> failedGroups = new ArrayList<>();
    private long lastHoldAtMs = Long.MIN_VALUE;
    private boolean isUrgencyClearedBySystem;

    /** Reads the latest events of the change {@code id}. It blocks. */
    ChangeTimeline(HistoryReader history, ChangeId id) {
        Lists.reverse(history.listChangeEvents(id, ChangeExplanation.MAX_LIST_LENGTH))
                .forEach(this::addEvent);
    }

    private void addEvent(LoggedEvent logged) {
        QueueEvent event = logged.event();
        long timeMs = logged.timeMs();
        if (event instanceof MainlineEvent.ChangeHeld held) {
            lastHoldAtMs = timeMs;
            entries.add(new HistoryEntry(timeMs, "Held because " + HoldWaits.describeReason(held.reason()) + "."));
        } else if (event instanceof MainlineEvent.ChangeReleased) {
            entries.add(new HistoryEntry(timeMs, "Released into the queue."));
        } else if (event instanceof QueueEvent.ControlApplied applied
                && applied.control() instanceof Control.SetChangeUrgent control) {
            isUrgencyClearedBySystem = control.actor().equals(Control.SetChangeUrgent.SYSTEM_ACTOR);
            String action = control.urgent() ? " marked it urgent." : " cleared its urgency.";
            entries.add(
                    new HistoryEntry(timeMs, isUrgencyClearedBySystem ? CLEARED_URGENCY : control.actor() + action));
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            // The failed tests may be those of any member.
            var completion = new BuildCompletion(finished.report().withTestResults(TestResults.NONE), timeMs, false);
            failedGroups.add(new BuildRecord(finished.build(), null, completion, List.of()));
        }
    }

    List<HistoryEntry> getEntries() {
        return entries;
    }

    List<BuildRecord> getFailedGroups() {
        return failedGroups;
    }

    /** Returns what the author of a pending change must know although its state no longer shows it. */
    @Nullable
    String findNotice() {
        return isUrgencyClearedBySystem ? CLEARED_URGENCY : null;
    }

    /** Explains the builds of {@code change} whose result does not mean what it seems to. */
    List<BuildNote> listBuildNotes(ChangeDetail change) {
        Map<String, List<String>> buildsByText = new LinkedHashMap<>();
        for (BuildDetail build : change.builds()) {
            String text = findNote(build);
            if (text != null) {
                buildsByText.computeIfAbsent(text, unused -> new ArrayList<>()).add(build.id());
            }
        }
        return buildsByText.entrySet().stream()
                .map(entry -> new BuildNote(entry.getValue(), entry.getKey()))
                .toList();
    }

    private @Nullable String findNote(BuildDetail build) {
        if (build.cancelReason() == BuildDetail.Cancellation.INVALIDATED) {
            return build.fundedAtMs() <= lastHoldAtMs
                    ? "A build from before a hold counts neither for nor against the change."
                    : "A build does not count after the mainline has changed under it, or if its failure has another"
                            + " known cause, such as an outage, a worker or a quarantined test.";
        } else if (failedGroups.stream()
                .anyMatch(group -> group.spec().id().toString().equals(build.id()))) {
            return "A failed group fails none of its members. Further builds find the cause.";
        } else if (build.result() == BuildDetail.Result.PASSED && build.failedTests() != null) {
            return "A build can pass with failed tests that are quarantined, or that passed on a retry.";
        }
        return null;
    }
}
