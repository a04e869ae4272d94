package io.mergeq.git.submission;

import io.mergeq.core.model.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.CommitReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ids in the trailers of the mainline's commits. They include the changes that landed after a backup, of which a restored
 * queue has no record. Thread-safe; each call reads only the commits that the previous one did not reach.
 */
final class MainlineChangeIds {
    private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(30);

    private final Git git;
    private final int pageSize;
    private final GrowingBloomFilter ids = new GrowingBloomFilter();
    private @Nullable String previousTip;

    MainlineChangeIds(Git git, int pageSize) {
        this.git = git.withTimeout(SEARCH_TIMEOUT);
        this.pageSize = pageSize;
    }

    boolean containsId(String tip, ChangeId id) throws GitException {
        return findMessage(tip, id).isPresent();
    }

    /** Returns the message of the oldest commit with {@code id} that {@code tip} reaches. */
    Optional<String> findMessage(String tip, ChangeId id) throws GitException {
        advanceTip(tip);
        if (!ids.mightContain(id.value())) {
            return Optional.empty();
        }
        Map<ChangeId, String> messagesById = new HashMap<>();
        // The JVM's locale may not encode the id, so the pattern ends before the first other character.
        readIds(id.value().replaceFirst("\\P{ASCII}.*", ""), List.of(tip), (other, message) -> {
            if (other.equals(id)) {
                messagesById.put(id, message);
            }
        });
        return Optional.ofNullable(messagesById.get(id));
    }

    /** Adds the ids up to the fetched mainline commit {@code tip}. */
    synchronized void advanceTip(String tip) throws GitException {
        if (!tip.equals(previousTip)) {
            // A repair of the mirror may have deleted previousTip.
            List<String> range =
                    previousTip == null ? List.of(tip) : List.of(tip, "--ignore-missing", "^" + previousTip);
            readIds("", range, (id, message) -> ids.addValue(id.value()));
            previousTip = tip;
        }
    }

    /** Passes at least the ids in {@code range} that start with {@code idPrefix}, and their messages, to {@code consumer}. */
    private void readIds(String idPrefix, List<String> range, BiConsumer<ChangeId, String> consumer)
            throws GitException {
        List<String> arguments = new ArrayList<>(
                List.of("rev-list", "--fixed-strings", "--grep=" + SquashedMessage.CHANGE_ID_PREFIX + idPrefix));
        arguments.addAll(range);
        String commits = git.runUnchecked("", arguments).requireSuccess().output();
        new CommitReader(git, pageSize)
                .readCommits(
                        CommitReader.splitIds(commits),
                        List.of("%B"),
                        row -> Optional.ofNullable(SquashedMessage.findChangeId(row.get(0)))
                                .ifPresent(id -> consumer.accept(id, row.get(0))));
    }
}
