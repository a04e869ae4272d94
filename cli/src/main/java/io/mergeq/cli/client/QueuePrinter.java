package io.mergeq.cli.client;

import io.mergeq.api.ApiJson;
import io.mergeq.api.FaultStatus;
import io.mergeq.api.FreezeWindowDetail;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TimeText;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.time.Clock;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Prints the summary of the queue. */
record QueuePrinter(OutputOptions output, Clock clock) {
    private static final int SHORT_COMMIT_LENGTH = 12;

    void printQueue(QueueSummary queue) {
        output.printResponse(queue, writer -> createTable(queue).printRows(writer));
    }

    private Table createTable(QueueSummary queue) {
        Table fields = new Table(
                        "Changes",
                        queue.pendingCount() + " pending, " + queue.landedCount() + " landed, " + queue.failedCount()
                                + " failed, " + queue.cancelledCount() + " cancelled")
                .addRow(
                        "Builds",
                        queue.runningBuildCount() + " running, " + queue.cancellingBuildCount() + " cancelling, budget "
                                + formatBudget(queue)
                                + (hasOtherQueues(queue)
                                        ? "; " + queue.queueSlotCount() + " of them in " + queue.queue()
                                        : ""))
                .addRow(
                        "Workers",
                        queue.workerCount() + " with " + queue.workerSlotCount() + " slots"
                                + (queue.quarantinedWorkerCount() == 0
                                        ? ""
                                        : ", " + queue.quarantinedWorkerCount()
                                                + " quarantined: see 'mergeq workers'"));
        if (hasOtherQueues(queue) || (QueueNames.ALL.equals(queue.queue()) && queue.queueCount() != null)) {
            fields.addRow(
                    "Queue",
                    (QueueNames.ALL.equals(queue.queue()) ? "all" : queue.queue() + ", one of") + " "
                            + queue.queueCount() + ": see 'mergeq queue list'");
        }
        QueueSummary.Pause pause = queue.landingPause();
        if (pause != null) {
            fields.addRow("Landing", (pause.allowUrgent() ? "only urgent changes, " : "") + describePause(pause));
        }
        QueueSummary.Pause manual = queue.manualPause();
        if (manual != null) {
            fields.addRow("Also", describePause(manual) + (manual.allowUrgent() ? " (except urgent changes)" : ""));
        }
        if (Objects.equals(queue.maxSlots(), 0)) {
            fields.addRow("Max slots", "0, so no build starts: see 'mergeq queue set --max-slots'");
        }
        Objects.requireNonNullElse(queue.freezeWindows(), List.<FreezeWindowDetail>of()).stream()
                .filter(window -> !window.inEffect() && (pause == null || pause.freezeWindow() == null))
                .min(Comparator.comparingLong(FreezeWindowDetail::startMs))
                .ifPresent(window -> fields.addRow(
                        "Next freeze",
                        window.name() + ", " + TimeText.formatTime(window.startMs(), window.zone()) + " to "
                                + TimeText.formatTime(window.endMs(), window.zone())));
        if (queue.unconfirmedCount() > 0) {
            fields.addRow(
                    "Unconfirmed",
                    queue.unconfirmedCount() + " held since a restore or a recovery, which may have lost cancellations:"
                            + " run 'mergeq confirm' or 'mergeq cancel'");
        }
        for (HealthProblem problem : queue.problems()) {
            fields.addRow(
                    "Problem",
                    "for " + TerminalText.formatDuration(clock.millis() - problem.sinceMs()) + ", "
                            + (problem.queue() == null || problem.queue().equals(queue.queue())
                                    ? ""
                                    : "in " + problem.queue() + ", ")
                            + problem.message());
        }
        FaultStatus outage = queue.outage();
        if (outage != null) {
            fields.addRow(
                    "Outage",
                    "builds of unrelated changes have failed for "
                            + TerminalText.formatDuration(clock.millis() - outage.sinceMs())
                            + ": see 'mergeq logs --build " + outage.build() + "'");
        }
        if (queue.mainline() != null) {
            addMainlineRows(fields, queue.mainline());
        }
        return fields;
    }

    private String describePause(QueueSummary.Pause pause) {
        return pause.freezeWindow() != null
                ? "frozen" + pause.describeEnd() + " by " + pause.reason()
                : "paused for " + TerminalText.formatDuration(clock.millis() - pause.pausedAtMs()) + " by "
                        + pause.actor() + pause.describeEnd() + ": " + pause.reason();
    }

    private static boolean hasOtherQueues(QueueSummary queue) {
        return queue.queueCount() != null
                && !QueueNames.ALL.equals(queue.queue())
                && (queue.queueCount() > 1 || !QueueNames.DEFAULT.equals(queue.queue()));
    }

    private static String formatBudget(QueueSummary queue) {
        return queue.budget()
                + (queue.effectiveBudget() > queue.budget()
                        ? " requested, " + queue.effectiveBudget() + " effective until builds finish"
                        : "");
    }

    private static void addMainlineRows(Table fields, MainlineStatus mainline) {
        if (mainline.commit() != null) {
            fields.addRow(
                    "Mainline",
                    shortenCommit(mainline.commit()) + " " + ApiJson.formatEnum(mainline.health()) + ", "
                            + mainline.landingCount() + " landing, " + mainline.heldCount() + " held");
        }
        MainlineStatus.Breakage breakage = mainline.breakage();
        if (breakage != null) {
            fields.addRow(
                    "Broken",
                    (breakage.commit() == null ? "the mainline" : shortenCommit(breakage.commit()))
                            + " fails without any change: see 'mergeq logs --build " + breakage.build()
                            + (breakage.afterDirectPush()
                                    ? "', then submit or push a fix"
                                    : "'. No direct push explains it, so check the services that builds use"));
        }
        MainlineStatus.Rewrite rewrite = mainline.lastRewrite();
        if (rewrite != null) {
            fields.addRow(
                    "Last rewrite",
                    "the mainline was rewritten from " + shortenCommit(rewrite.oldCommit()) + " to "
                            + shortenCommit(rewrite.commit()) + " at "
                            + Instant.ofEpochSecond(rewrite.detectedAtMs() / 1000));
        }
        if (mainline.remoteError() != null) {
            fields.addRow("Remote error", mainline.remoteError().lines().collect(Collectors.joining(" ")));
        }
    }

    private static String shortenCommit(String commit) {
        return commit.substring(0, SHORT_COMMIT_LENGTH);
    }
}
