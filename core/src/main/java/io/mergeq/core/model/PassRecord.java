package io.mergeq.core.model;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The passes that later builds of one change may reuse. A pass is void once its build has left {@code sources}.
 *
 * @param sources the unfinished builds whose passes will be recorded, and the finished builds that have {@code passes}, in funding order
 */
public record PassRecord(List<BuildId> sources, List<TargetPass> passes) {
    /** The most finished builds in {@link #sources}. */
    public static final int MAX_FINISHED_SOURCES = 8;

    public static final PassRecord EMPTY = new PassRecord(List.of(), List.of());

    public PassRecord {
        sources = List.copyOf(sources);
        passes = List.copyOf(passes);
    }

    public PassRecord withSource(BuildId build) {
        return new PassRecord(Stream.concat(sources.stream(), Stream.of(build)).toList(), passes);
    }

    public PassRecord withPass(TargetPass pass) {
        return new PassRecord(
                sources, Stream.concat(passes.stream(), Stream.of(pass)).toList());
    }

    public PassRecord withoutSources(Predicate<BuildId> isRemoved) {
        return new PassRecord(
                sources.stream().filter(isRemoved.negate()).toList(),
                passes.stream().filter(pass -> !isRemoved.test(pass.build())).toList());
    }
}
