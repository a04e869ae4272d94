package io.mergeq.api;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.config.LandingConfig.MergeMethod;
import io.mergeq.config.Values;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a queue that can change. In a request an absent field keeps its value, and in a response it means that the queue has no
 * limit, or follows the configuration of the coordinators and workers.
 *
 * @param weight the queue's share of scarce slots, relative to those of the other queues
 * @param maxGroupSize the most changes that one build may land
 * @param targetCommand prints the target graph; if it is empty, the branch's targets file is used
 * @param lowPriorityAuthors patterns of the authors and submitters whose changes get the priority low; {@code *} matches any text
 * @param passReuse which earlier passes let a build skip targets; by default {@code strict}
 */
public record QueueOptions(
        @Nullable Integer weight,
        @Nullable Integer maxSlots,
        @Nullable Integer maxGroupSize,
        @Nullable MergeMethod mergeMethod,
        @Nullable String targetCommand,
        @Nullable String buildCommand,
        @Nullable Long buildTimeoutMs,
        @Nullable List<String> lowPriorityAuthors,
        @Nullable Integer maxPendingPerAuthor,
        @Nullable PassReuseMode passReuse) {
    public static final QueueOptions NONE =
            new QueueOptions(null, null, null, null, null, null, null, null, null, null);

    private static final int MAX_WEIGHT = 1_000_000;
    private static final int MAX_AUTHOR_PATTERNS = 100;
    private static final int MAX_COMMAND_LENGTH = 10_000;

    public QueueOptions {
        checkRange("weight", weight, 1, MAX_WEIGHT);
        checkRange("max_slots", maxSlots, 0, Integer.MAX_VALUE);
        checkRange("max_group_size", maxGroupSize, 1, Integer.MAX_VALUE);
        checkRange("build_timeout_ms", buildTimeoutMs, 1, Duration.ofDays(30).toMillis());
        checkRange("max_pending_per_author", maxPendingPerAuthor, 1, Integer.MAX_VALUE);
        if (lowPriorityAuthors != null) {
            if (lowPriorityAuthors.size() > MAX_AUTHOR_PATTERNS) {
                throw ApiException.forField(
                        "low_priority_authors", "must have at most " + MAX_AUTHOR_PATTERNS + " elements");
            }
            lowPriorityAuthors.forEach(
                    pattern -> TextChecks.checkLine("low_priority_authors", pattern, ApiLimits.MAX_AUTHOR_LENGTH));
        }
        if (targetCommand != null) {
            TextChecks.checkText("target_command", targetCommand, MAX_COMMAND_LENGTH);
            checkScript("target_command", targetCommand);
        }
        if (buildCommand != null) {
            TextChecks.checkName("build_command", buildCommand, MAX_COMMAND_LENGTH);
            checkScript("build_command", buildCommand);
        }
    }

    /** Returns these options without the fields in {@code resetFields}, and with the present fields of {@code update}. */
    public QueueOptions applyUpdate(QueueOptions update, List<String> resetFields) {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(this);
        fields.remove(resetFields).setAll(ApiJson.MAPPER.<ObjectNode>valueToTree(update));
        return ApiJson.MAPPER.convertValue(fields, QueueOptions.class);
    }

    /** Returns those of {@link #listFieldNames} that have a value. */
    public List<String> listPresentFields() {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(this);
        return listFieldNames().stream().filter(fields::has).toList();
    }

    /** Returns the names that the fields have in JSON. */
    public static List<String> listFieldNames() {
        return Stream.of(QueueOptions.class.getRecordComponents())
                .map(component -> SnakeCaseStrategy.INSTANCE.translate(component.getName()))
                .toList();
    }

    private static void checkScript(String field, String command) {
        try {
            if (!command.isEmpty()) {
                Values.parseScript(command);
            }
        } catch (IllegalArgumentException e) {
            throw ApiException.forField(field, String.valueOf(e.getMessage()));
        }
    }

    private static void checkRange(String field, @Nullable Number value, long minimum, long maximum) {
        if (value != null && (value.longValue() < minimum || value.longValue() > maximum)) {
            throw ApiException.forField(field, "must be between " + minimum + " and " + maximum + ", got " + value);
        }
    }
}
