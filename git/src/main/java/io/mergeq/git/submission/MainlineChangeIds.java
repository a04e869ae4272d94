package io.mergeq.git.submission;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.CommitReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ids in the trailers of the mainline's commits. They include the changes that landed after a backup, of which a restored
 * queue has no record. Thread-safe; each call reads only the commits that the previous one did not reach.
 */
final class MainlineChangeIds {
    /** The filter takes 3.6 MB. With more ids, more submissions need a search of the history. */
    private static final int EXPECTED_ID_COUNT = 2_000_000;

    private static final double FALSE_POSITIVE_RATE = 0.001;
    private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(30);

    private final Git git;
    private final int pageSize;
    private final BloomFilter<CharSequence> ids =
            BloomFilter.create(Funnels.unencodedCharsFunnel(), EXPECTED_ID_COUNT, FALSE_POSITIVE_RATE);
    private @Nullable String previousTip;

    MainlineChangeIds(Git git, int pageSize) {
        this.git = git.withTimeout(SEARCH_TIMEOUT);
        this.pageSize = pageSize;
    }

    boolean containsId(String tip, ChangeId id) throws GitException {
        advanceTip(tip);
        if (!ids.mightContain(id.value())) {
            return false;
        }
        Set<ChangeId> matches = new HashSet<>();
        // The JVM's locale may not encode the id, so the pattern ends before the first other character.
        readIds(id.value().replaceFirst("\\P{ASCII}.*", ""), List.of(tip), matches::add);
        return matches.contains(id);
    }

    /** Adds the ids up to the fetched mainline commit {@code tip}. */
    synchronized void advanceTip(String tip) throws GitException {
        if (!tip.equals(previousTip)) {
            // A repair of the mirror may have deleted previousTip.
            List<String> range =
                    previousTip == null ? List.of(tip) : List.of(tip, "--ignore-missing", "^" + previousTip);
            readIds("", range, id -> ids.put(id.value()));
            previousTip = tip;
        }
    }

    /** Passes at least the ids in {@code range} that start with {@code idPrefix} to {@code consumer}. */
    private void readIds(String idPrefix, List<String> range, Consumer<ChangeId> consumer) throws GitException {
        List<String> arguments = new ArrayList<>(
                List.of("rev-list", "--fixed-strings", "--grep=" + SquashedMessage.CHANGE_ID_PREFIX + idPrefix));
        arguments.addAll(range);
        String commits = git.runUnchecked("", arguments).requireSuccess().output();
        new CommitReader(git, pageSize)
                .readCommits(
                        CommitReader.splitIds(commits),
                        List.of("%B"),
                        row -> Optional.ofNullable(SquashedMessage.findChangeId(row.get(0)))
                                .ifPresent(consumer));
    }
}
