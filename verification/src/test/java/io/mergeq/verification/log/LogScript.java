package io.mergeq.verification.log;

import io.mergeq.api.PassReuseMode;
import io.mergeq.api.QueueNames;
import io.mergeq.api.ReusedPass;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses a log from statements separated by semicolons. {@code at S} sets the time; in {@code speculative BUILD HEAD +A
 * -B}, change A is assumed to land and B is not. Changes affect target {@code t} unless the statement lists others.
 * {@code @NAME} sets the worker of a build, and {@code confirm CHANGE -BUILD +CHECK} names the evidence for a failure.
 * {@code in QUEUE} sets the queue. {@code group} and {@code group_probe} take members with commas in place of the head.
 * {@code =SOURCE:T} makes a build skip target T for a pass of build SOURCE, and {@code +T} in a result reports T as passed.
 */
final class LogScript {
    private LogScript() {}

    static List<LogEntry> parseLog(String script) {
        List<LogEntry> entries = new ArrayList<>(List.of(new LogEntry(0, new LogEvent.QueueInitialized(2))));
        double timeS = 0;
        String queue = QueueNames.DEFAULT;
        for (String statement : script.split(";", -1)) {
            List<String> words = List.of(statement.strip().split(" +"));
            if (words.get(0).equals("at")) {
                timeS = Double.parseDouble(words.get(1));
            } else if (words.get(0).equals("in")) {
                queue = words.get(1);
            } else {
                entries.add(new LogEntry(
                        timeS, queue, parseEvent(words.get(0), words.get(1), words.subList(2, words.size()))));
            }
        }
        return entries;
    }

    private static LogEvent parseEvent(String keyword, String id, List<String> arguments) {
        return switch (keyword) {
            case "accept" ->
                new LogEvent.ChangeAccepted(id, null, arguments.isEmpty() ? List.of("t") : arguments, null, null);
            case "stack" -> new LogEvent.ChangeAccepted(id, null, List.of("t"), arguments.get(0), null);
            case "land" ->
                new LogEvent.ChangeLanded(
                        id, arguments.get(0), arguments.size() > 1 ? Long.valueOf(arguments.get(1)) : null);
            case "fail" ->
                new LogEvent.ChangeFailed(
                        id, arguments.isEmpty() ? "build_failed" : arguments.get(0), null, null, null, null, null);
            case "cancel_change" -> new LogEvent.ChangeCancelled(id, null);
            case "move" -> new LogEvent.ChangeMoved(id, arguments.isEmpty() ? null : arguments.get(0));
            case "budget" -> new LogEvent.BudgetChanged(Integer.parseInt(id), null);
            case "max_slots" ->
                new LogEvent.QueueSet(id, "", id, 1, Integer.parseInt(arguments.get(0)), 1, null, "operator");
            case "remove_queue" -> new LogEvent.QueueRemoved(id, "operator");
            case "cancel" -> new LogEvent.BuildCancelRequested(id, null, null);
            case "speculative", "hedge", "probe" ->
                new LogEvent.BuildFunded(
                        id,
                        arguments.get(0),
                        keyword,
                        selectIds(arguments, "+"),
                        selectIds(arguments, "-"),
                        null,
                        selectIds(arguments, "@").stream().findFirst().orElse(null),
                        null,
                        null,
                        null,
                        selectIds(arguments, "=").stream()
                                .map(reuse -> reuse.split(":", 2))
                                .map(parts -> new ReusedPass(parts[0], null, List.of(parts[1])))
                                .toList());
            case "group", "group_probe" -> {
                List<String> members = List.of(arguments.get(0).split(",", -1));
                yield new LogEvent.BuildFunded(
                        id,
                        members.get(members.size() - 1),
                        keyword.equals("group") ? "speculative" : "probe",
                        selectIds(arguments, "+"),
                        selectIds(arguments, "-"),
                        null,
                        null,
                        null,
                        members,
                        null,
                        null);
            }
            case "hold" -> new LogEvent.ChangeHeld(id, "suspected");
            case "release" -> new LogEvent.ChangeReleased(id, List.of("t"));
            case "invalidate" -> new LogEvent.BuildsInvalidated(id);
            case "check" ->
                new LogEvent.BuildFunded(
                        id,
                        ChangeId.MAINLINE.value(),
                        "mainline_check",
                        List.of(),
                        List.of(),
                        null,
                        null,
                        arguments,
                        null,
                        null,
                        null);
            case "confirm" ->
                new LogEvent.FailureConfirmed(
                        id,
                        selectIds(arguments, "-"),
                        selectIds(arguments, "+"),
                        arguments.contains("legacy") ? null : true);
            case "discard" -> new LogEvent.FailuresDiscarded(id, arguments);
            case "broken" -> new LogEvent.MainlineBroken(null, "check", List.of(id));
            case "pushed" -> new LogEvent.MainlineUpdated(null, "commit", false, List.of(id), List.of());
            case "quarantine" -> new LogEvent.WorkerQuarantined(id, "build");
            case "reuse" ->
                new LogEvent.QueueSet(QueueNames.DEFAULT, "", "", 1, null, 1, PassReuseMode.valueOf(id), "operator");
            default ->
                new LogEvent.BuildFinished(
                        id,
                        null,
                        keyword,
                        arguments.stream().filter(word -> !word.startsWith("+")).toList(),
                        null,
                        null,
                        selectIds(arguments, "+"));
        };
    }

    private static List<String> selectIds(List<String> arguments, String sign) {
        return arguments.stream()
                .filter(word -> word.startsWith(sign))
                .map(word -> word.substring(1))
                .toList();
    }
}
