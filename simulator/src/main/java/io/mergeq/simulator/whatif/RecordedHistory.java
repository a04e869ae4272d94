package io.mergeq.simulator.whatif;

import io.mergeq.core.model.ChangeSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes of a replay in order of acceptance, on a clock that starts with the first. */
final class RecordedHistory {
    private final List<RecordedChange> changes;
    private final Map<String, Integer> indexesById = new HashMap<>();

    /** A build whose result says something about the farm: its assumptions held, and its members landed. */
    record ValidBuild(RecordedBuild build, List<RecordedChange> members) {
        boolean buildsTarget(String target) {
            return members.stream().anyMatch(member -> affectsTarget(member, target));
        }
    }

    /** {@code unordered} must not be empty. */
    RecordedHistory(Collection<RecordedChange> unordered) {
        changes = unordered.stream()
                .sorted(Comparator.comparingLong(RecordedChange::acceptedAtMs)
                        .thenComparingLong(RecordedChange::sequence))
                .toList();
        changes.forEach(change -> indexesById.put(change.id(), indexesById.size()));
    }

    private static boolean affectsTarget(RecordedChange change, String target) {
        return change.targets().contains(target) || change.targets().contains(ChangeSpec.ALL_TARGETS);
    }

    List<RecordedChange> getChanges() {
        return changes;
    }

    @Nullable
    RecordedChange findChange(@Nullable String id) {
        Integer index = indexesById.get(id);
        return index == null ? null : changes.get(index);
    }

    int getIndex(RecordedChange change) {
        return Objects.requireNonNull(indexesById.get(change.id()));
    }

    double toWorkloadTimeS(long timeMs) {
        return Math.max(0, timeMs - changes.get(0).acceptedAtMs()) / 1000.0;
    }

    Stream<RecordedBuild> streamBuilds() {
        return changes.stream().flatMap(change -> change.builds().stream());
    }

    /** Returns the members of {@code build} of {@code head}, or none if the history lacks one of them. */
    List<RecordedChange> listMembers(RecordedChange head, RecordedBuild build) {
        if (build.members().isEmpty()) {
            return List.of(head);
        }
        List<RecordedChange> members = build.members().stream()
                .flatMap(id -> Stream.ofNullable(findChange(id)))
                .toList();
        return members.size() == build.members().size() ? members : List.of();
    }

    /** Returns the valid builds that passed or failed, in order of funding. */
    List<ValidBuild> listValidBuilds() {
        return changes.stream()
                .flatMap(head -> head.builds().stream()
                        .filter(build -> build.hasTrueAssumptions() && (build.hasPassed() || build.hasFailed()))
                        .map(build -> new ValidBuild(build, listMembers(head, build))))
                .filter(valid ->
                        !valid.members().isEmpty() && valid.members().stream().allMatch(RecordedChange::isLanded))
                .sorted(Comparator.comparingLong(valid -> valid.build().fundedAtMs()))
                .toList();
    }

    /** Returns the mean number of slots that a passed build held. It exceeds 1 with several required jobs. */
    double computeSlotsPerBuild() {
        long slotMs = streamBuilds()
                .filter(RecordedBuild::hasPassed)
                .mapToLong(RecordedBuild::slotMs)
                .sum();
        long durationMs = streamBuilds()
                .filter(RecordedBuild::hasPassed)
                .mapToLong(RecordedBuild::durationMs)
                .sum();
        return Math.max(1, (double) slotMs / Math.max(1, durationMs));
    }

    /** Returns the most builds that ran at once. */
    int computePeakBuildCount() {
        return computePeakCount(
                streamBuilds().mapToLong(RecordedBuild::fundedAtMs),
                streamBuilds().mapToLong(build -> build.fundedAtMs() + build.heldMs()));
    }

    /** Returns the most changes that were pending at once. */
    int computePeakPendingCount() {
        return computePeakCount(
                changes.stream().mapToLong(RecordedChange::acceptedAtMs),
                changes.stream().mapToLong(RecordedChange::getEndMs));
    }

    private static int computePeakCount(LongStream startTimesMs, LongStream endTimesMs) {
        long[] startsMs = startTimesMs.sorted().toArray();
        long[] endsMs = endTimesMs.sorted().toArray();
        int peakCount = 0;
        int endedCount = 0;
        for (int index = 0; index < startsMs.length; index++) {
            while (endedCount < endsMs.length && endsMs[endedCount] <= startsMs[index]) {
                endedCount++;
            }
            peakCount = Math.max(peakCount, index + 1 - endedCount);
        }
        return peakCount;
    }
}
