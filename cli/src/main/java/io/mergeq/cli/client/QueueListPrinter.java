package io.mergeq.cli.client;

import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueList;
import io.mergeq.api.QueueOptions;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.time.Clock;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints queues and their settings. */
record QueueListPrinter(OutputOptions output, Clock clock) {
    void printQueues(QueueList list) {
        output.printResponse(list, writer -> {
            Table table = new Table(
                    "QUEUE", "PENDING", "OLDEST", "SLOTS", "WEIGHT", "LANDED", "STATE", "BRANCH", "REPOSITORY");
            for (QueueDetail queue : list.queues()) {
                Integer maxSlots = queue.options().maxSlots();
                table.addRow(
                        queue.name(),
                        queue.hasPattern() ? null : queue.pendingCount(),
                        queue.oldestAcceptedAtMs() == null
                                ? null
                                : TerminalText.formatDuration(clock.millis() - queue.oldestAcceptedAtMs()),
                        queue.hasPattern() ? null : queue.slotCount() + (maxSlots == null ? "" : " of " + maxSlots),
                        queue.options().weight(),
                        queue.hasPattern() ? null : queue.landedCount(),
                        queue.conditions().isEmpty()
                                ? "ok"
                                : queue.conditions().stream()
                                        .map(ApiJson::formatEnum)
                                        .collect(Collectors.joining(",")),
                        Objects.requireNonNullElse(queue.branch(), "HEAD"),
                        queue.repository());
            }
            table.printRows(writer);
        });
    }

    void printSettings(QueueDetail queue) {
        output.printResponse(queue, writer -> {
            QueueOptions options = queue.options();
            Table fields = new Table("Queue", queue.name());
            addPresentRow(fields, "Repository", queue.repository());
            fields.addRow(
                            "Branch",
                            Objects.requireNonNullElse(queue.branch(), "HEAD")
                                    + (queue.hasPattern()
                                            ? ", with a queue " + queue.name()
                                                    + "/... for each match that has no other queue"
                                            : ""))
                    .addRow("Weight", options.weight())
                    .addRow("Max slots", Objects.toString(options.maxSlots(), "no limit"))
                    .addRow("Max group size", options.maxGroupSize());
            addPresentRow(fields, "Merge method", options.mergeMethod());
            addPresentRow(fields, "Build command", options.buildCommand());
            addPresentRow(
                    fields,
                    "Build timeout",
                    options.buildTimeoutMs() == null ? null : TerminalText.formatDuration(options.buildTimeoutMs()));
            addPresentRow(fields, "Target command", options.targetCommand());
            addPresentRow(
                    fields, "Pass reuse", options.passReuse() == null ? null : ApiJson.formatEnum(options.passReuse()));
            addPresentRow(
                    fields,
                    "Low priority",
                    options.lowPriorityAuthors() == null ? null : String.join(", ", options.lowPriorityAuthors()));
            addPresentRow(fields, "Max pending per author", options.maxPendingPerAuthor());
            fields.printRows(writer);
        });
    }

    private static void addPresentRow(Table fields, String label, @Nullable Object value) {
        if (value != null) {
            fields.addRow(label, value);
        }
    }
}
