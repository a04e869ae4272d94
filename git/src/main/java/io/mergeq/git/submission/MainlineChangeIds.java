package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.SquashedMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ids in the trailers of the newest mainline commits. They include the changes that landed after a backup, of which a
 * restored queue has no record. Thread-safe; each call reads only the commits that the previous one did not reach.
 */
final class MainlineChangeIds {
    static final int DEFAULT_COMMIT_COUNT = 100_000;

    /** Commits are read in this many pages, which bounds the messages in memory. */
    private static final int PAGE_COUNT = 10;

    private final Git git;
    private final int commitCount;

    /** Oldest first. */
    private final Set<ChangeId> ids = new LinkedHashSet<>();

    private @Nullable String previousTip;

    /** Covers at least the newest {@code commitCount} commits, a multiple of {@link #PAGE_COUNT}. */
    MainlineChangeIds(Git git, int commitCount) {
        this.git = git;
        this.commitCount = commitCount;
    }

    synchronized boolean containsId(String tip, ChangeId id) throws GitException {
        advanceTip(tip);
        return ids.contains(id);
    }

    /** Adds the ids up to the fetched mainline commit {@code tip}. */
    synchronized void advanceTip(String tip) throws GitException {
        if (tip.equals(previousTip)) {
            return;
        }
        ids.addAll(Lists.reverse(readNewIds(tip)));
        previousTip = tip;
        while (ids.size() > commitCount) {
            ids.remove(ids.iterator().next());
        }
    }

    /** Returns the newest first. */
    private List<ChangeId> readNewIds(String tip) throws GitException {
        int pageSize = commitCount / PAGE_COUNT;
        List<ChangeId> newIds = new ArrayList<>();
        for (int offset = 0; offset < commitCount; offset += pageSize) {
            // A repair of the mirror may have deleted previousTip.
            List<String> arguments = new ArrayList<>(List.of(
                    "log",
                    "-z",
                    "--format=%B",
                    "--skip=" + offset,
                    "--max-count=" + pageSize,
                    tip,
                    "--ignore-missing"));
            if (previousTip != null) {
                arguments.add("^" + previousTip);
            }
            List<String> messages =
                    git.runUnchecked("", arguments).requireSuccess().splitFields();
            for (String message : messages) {
                ChangeId id = SquashedMessage.findChangeId(message);
                if (id != null) {
                    newIds.add(id);
                }
            }
            if (messages.size() < pageSize) {
                break;
            }
        }
        return newIds;
    }
}
