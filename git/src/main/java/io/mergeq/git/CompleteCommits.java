package io.mergeq.git;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/**
 * The commits whose objects were recently all in a mirror. Git's test for that walks a whole tree, which costs more than
 * the rest of a landing. Thread-safe.
 */
final class CompleteCommits {
    private static final int MAX_COMMIT_COUNT = 50_000;

    /** Bounds the effect of a deleted object that no command reports. */
    private static final Duration MAX_AGE = Duration.ofMinutes(30);

    private final IntSupplier damageCount;
    private final Cache<String, Integer> damageCountsByCommit = CacheBuilder.newBuilder()
            .maximumSize(MAX_COMMIT_COUNT)
            .expireAfterWrite(MAX_AGE)
            .build();

    /** Each increase of {@code damageCount} invalidates all entries. */
    CompleteCommits(IntSupplier damageCount) {
        this.damageCount = damageCount;
    }

    void addCommits(Collection<String> commits) {
        commits.forEach(commit -> damageCountsByCommit.put(commit, damageCount.getAsInt()));
    }

    Set<String> findUnknownCommits(Collection<String> commits) {
        Integer currentCount = damageCount.getAsInt();
        return commits.stream()
                .filter(commit -> !currentCount.equals(damageCountsByCommit.getIfPresent(commit)))
                .collect(Collectors.toSet());
    }
}
