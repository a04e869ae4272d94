package io.mergeq.verification.log;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses a log from statements separated by semicolons. {@code at S} sets the time; in {@code speculative BUILD HEAD +A
 * -B}, change A is assumed to land and B is not. Changes affect target {@code t} unless the statement lists others.
 */
final class LogScript {
    private LogScript() {}

    static List<LogEntry> parseLog(String script) {
        List<LogEntry> entries = new ArrayList<>(List.of(new LogEntry(0, new LogEvent.QueueInitialized(2))));
        double timeS = 0;
        for (String statement : script.split(";", -1)) {
            List<String> words = List.of(statement.strip().split(" +"));
            if (words.get(0).equals("at")) {
                timeS = Double.parseDouble(words.get(1));
            } else {
                entries.add(
                        new LogEntry(timeS, parseEvent(words.get(0), words.get(1), words.subList(2, words.size()))));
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
            case "cancel" -> new LogEvent.BuildCancelRequested(id, null, null);
            case "speculative", "hedge", "probe" ->
                new LogEvent.BuildFunded(
                        id,
                        arguments.get(0),
                        keyword,
                        selectIds(arguments, "+"),
                        selectIds(arguments, "-"),
                        null,
                        null);
            default -> new LogEvent.BuildFinished(id, null, keyword, arguments, null, null);
        };
    }

    private static List<String> selectIds(List<String> arguments, String sign) {
        return arguments.stream()
                .filter(word -> word.startsWith(sign))
                .map(word -> word.substring(1))
                .toList();
    }
}
