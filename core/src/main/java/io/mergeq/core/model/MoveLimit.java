package io.mergeq.core.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds how often moves can delay a change. A move discards the builds of the changes that it passes, which stalls their direct
 * and indirect dependents for one build, so unlimited moves can stop the queue. See journal/urgent-moves.md.
 *
 * @param rounds the latest rounds, oldest first
 */
public record MoveLimit(List<Round> rounds) {
    public static final MoveLimit EMPTY = new MoveLimit(List.of());

    /** The number of rounds in which a change may be passed. */
    public static final int MAX_ROUND_COUNT = 2;

    /** The stalls of moves within this time mostly overlap, so they count as one round, until a moved change is final. */
    public static final long ROUND_DURATION_MS = 5 * 60_000;

    /** The moves from {@code startedAtMs} on. {@code nextSequence} exceeds the sequence of every change that they passed. */
    public record Round(long startedAtMs, long nextSequence) {}

    public MoveLimit {
        rounds = List.copyOf(rounds);
    }

    /** Returns the smallest sequence that a move at {@code timeMs} may pass. */
    public long computeBarrier(long timeMs) {
        int index = rounds.size() - MAX_ROUND_COUNT - (isRoundOpen(timeMs) ? 1 : 0);
        return index < 0 ? 0 : rounds.get(index).nextSequence();
    }

    /** Returns the limit after a move that passed a conflicting change. */
    public MoveLimit withMove(long timeMs, long nextSequence) {
        if (isRoundOpen(timeMs)) {

            List<Round> extendedRounds = new ArrayList<>(rounds);
            extendedRounds.set(
                    rounds.size() - 1, new Round(rounds.get(rounds.size() - 1).startedAtMs(), nextSequence));
            return new MoveLimit(extendedRounds);
        }
        Stream<Round> retainedRounds = rounds.stream().skip(Math.max(0, rounds.size() - MAX_ROUND_COUNT));
        return new MoveLimit(Stream.concat(retainedRounds, Stream.of(new Round(timeMs, nextSequence)))
                .toList());
    }

    /** Returns a limit in which the next move begins another round. The open round is backdated by its full duration. */
    public MoveLimit withoutOpenRound(long timeMs) {
        if (!isRoundOpen(timeMs)) {
            return this;
        }
        List<Round> closedRounds = new ArrayList<>(rounds);
        Round last = closedRounds.remove(rounds.size() - 1);
        closedRounds.add(new Round(last.startedAtMs() - ROUND_DURATION_MS, last.nextSequence()));
        return new MoveLimit(closedRounds);
    }

    public boolean isRoundOpen(long timeMs) {
        return !rounds.isEmpty() && timeMs - rounds.get(rounds.size() - 1).startedAtMs() < ROUND_DURATION_MS;
    }
}
