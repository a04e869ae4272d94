package io.mergeq.core.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An immutable list of changes, such as the dependencies in a build's tree. */
public sealed interface ChangeList {
    int size();

    default boolean isEmpty() {
        return size() == 0;
    }

    /** Returns the ids, split wherever a change has a smaller sequence than its predecessor. */
    List<List<ChangeId>> listIdSegments(SequenceIndex index);

    default List<ChangeId> listIds(SequenceIndex index) {
        return listFirstIds(index, size());
    }

    /** Returns the first {@code limit} of {@link #listIds}, without looking up the others. */
    List<ChangeId> listFirstIds(SequenceIndex index, int limit);

    /** The form of rules version 1, and of every empty list. Its size is linear in the number of changes. */
    record Ids(List<ChangeId> ids) implements ChangeList {
        public Ids {
            ids = List.copyOf(ids);
        }

        @Override
        public int size() {
            return ids.size();
        }

        @Override
        public List<List<ChangeId>> listIdSegments(SequenceIndex index) {
            return List.of(ids);
        }

        @Override
        public List<ChangeId> listFirstIds(SequenceIndex index, int limit) {
            return ids.subList(0, Math.min(limit, ids.size()));
        }

        @Override
        public String toString() {
            return ids.toString();
        }
    }

    /** The concatenation of ascending {@code segments}. There are several only if a change was moved ahead of an earlier one. */
    record Sequences(List<SequenceSet> segments) implements ChangeList {
        public Sequences {
            segments = List.copyOf(segments);
        }

        @Override
        public int size() {
            return segments.stream().mapToInt(SequenceSet::size).sum();
        }

        @Override
        public List<List<ChangeId>> listIdSegments(SequenceIndex index) {
            return segments.stream()
                    .map(segment -> segment.streamSequences()
                            .mapToObj(index::getChangeId)
                            .toList())
                    .toList();
        }

        @Override
        public List<ChangeId> listFirstIds(SequenceIndex index, int limit) {
            return segments.stream()
                    .flatMapToLong(segment -> segment.selectFirst(limit).streamSequences())
                    .limit(limit)
                    .mapToObj(index::getChangeId)
                    .toList();
        }

        public SequenceSet toSet() {
            return segments.stream().reduce(SequenceSet::union).orElse(SequenceSet.EMPTY);
        }
    }

    static ChangeList ofSequences(long... sequences) {
        List<SequenceSet> segments = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= sequences.length; end++) {
            if (end == sequences.length || sequences[end] < sequences[end - 1]) {
                segments.add(SequenceSet.of(Arrays.stream(sequences, start, end)));
                start = end;
            }
        }
        return segments.isEmpty() ? new Ids(List.of()) : new Sequences(segments);
    }
}
