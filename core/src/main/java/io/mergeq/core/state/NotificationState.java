package io.mergeq.core.state;

import io.mergeq.core.model.NotificationCursor;
import io.mergeq.core.model.ProblemReport;
import io.mergeq.core.model.RecordedProblem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a new leader needs to continue the delivery of notifications. No verdict depends on it.
 *
 * @param problems in order of their numbers: the open ones, and the ended ones that some cursor has not passed
 */
public record NotificationState(
        List<NotificationCursor> cursors, List<RecordedProblem> problems, long lastProblemNumber) {
    public static final NotificationState EMPTY = new NotificationState(List.of(), List.of(), 0);

    /** An ended problem is deleted, also if it was not delivered, once this many later ones have been recorded. */
    public static final int MAX_PROBLEM_BACKLOG = 1_000;

    public NotificationState {
        cursors = List.copyOf(cursors);
        problems = List.copyOf(problems);
    }

    public Optional<NotificationCursor> findCursor(String receiver) {
        return cursors.stream()
                .filter(cursor -> cursor.receiver().equals(receiver))
                .findFirst();
    }

    /** Has no effect if the receiver already has a cursor. */
    public NotificationState addCursor(NotificationCursor added) {
        return findCursor(added.receiver()).isPresent()
                ? this
                : withCursors(Stream.concat(cursors.stream(), Stream.of(added)));
    }

    /** Neither moves a cursor back nor restores a removed one, so a delayed command of an earlier leader is harmless. */
    public NotificationState advanceCursor(NotificationCursor reached) {
        return withCursors(cursors.stream()
                .map(cursor -> cursor.receiver().equals(reached.receiver()) ? cursor.advanceTo(reached) : cursor));
    }

    public NotificationState removeCursor(String receiver) {
        return withCursors(cursors.stream().filter(cursor -> !cursor.receiver().equals(receiver)));
    }

    /** Ends the problems with {@code endedNumbers}, and then records each of {@code begun} that is not open. */
    public NotificationState recordProblems(List<ProblemReport> begun, List<Long> endedNumbers) {
        Set<Long> ended = Set.copyOf(endedNumbers);
        List<RecordedProblem> updated = new ArrayList<>(problems);
        updated.replaceAll(problem -> ended.contains(problem.number())
                ? new RecordedProblem(problem.number(), problem.report(), true)
                : problem);
        long number = lastProblemNumber;
        for (ProblemReport report : begun) {
            if (updated.stream().noneMatch(problem -> !problem.ended() && report.isSameProblem(problem.report()))) {
                updated.add(new RecordedProblem(++number, report, false));
            }
        }
        return new NotificationState(cursors, updated, number).deleteObsoleteProblems();
    }

    private NotificationState withCursors(Stream<NotificationCursor> newCursors) {
        return new NotificationState(newCursors.toList(), problems, lastProblemNumber).deleteObsoleteProblems();
    }

    private NotificationState deleteObsoleteProblems() {
        long lastObsoleteNumber = Math.max(
                lastProblemNumber - MAX_PROBLEM_BACKLOG,
                cursors.stream()
                        .mapToLong(NotificationCursor::problemNumber)
                        .min()
                        .orElse(lastProblemNumber));
        return new NotificationState(
                cursors,
                problems.stream()
                        .filter(problem -> !problem.ended() || problem.number() > lastObsoleteNumber)
                        .toList(),
                lastProblemNumber);
    }
}
