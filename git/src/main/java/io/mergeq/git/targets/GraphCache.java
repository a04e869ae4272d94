package io.mergeq.git.targets;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest results of a target command. A result also serves trees that have the same inputs. Submitted code can lie about those, so a
 * tree gets another's result only if that other has landed, or is its own base. Thread-safe.
 */
final class GraphCache {
    /** A graph can also depend on something outside the repository, so it serves other trees only for this long. */
    static final Duration MAX_REUSE_AGE = Duration.ofMinutes(10);

    /** Applies separately to the mainline's graphs and to the others, so that no burst of submissions evicts the tip's. */
    private static final int MAX_ENTRY_COUNT = 4;

    private final Mirror mirror;
    private final InputCheck inputCheck;
    private final Ticker ticker;

    /** The most recently used is last. */
    private final List<Entry> entries = new ArrayList<>();

    private List<Long> programVersion;

    private static final class Entry {
        private final CommandGraph result;
        private final Set<String> equivalentTrees = ConcurrentHashMap.newKeySet();
        private volatile boolean isLanded;
        private boolean isForMainline;

        private Entry(CommandGraph result) {
            this.result = result;
        }
    }

    GraphCache(Mirror mirror, InputCheck inputCheck, Ticker ticker) {
        this.mirror = mirror;
        this.inputCheck = inputCheck;
        this.ticker = ticker;
        this.programVersion = inputCheck.program().readVersion();
    }

    /** Returns the graph of {@code commit}, which has {@code tree}. {@code base} is that of the commit to which it is compared. */
    Optional<CommandGraph> findGraph(String commit, String tree, @Nullable CommandGraph base) throws GitException {
        List<Entry> candidates = listEntries();
        for (Entry entry : candidates) {
            if (entry.result.tree().equals(tree)) {
                if (!entry.isLanded && mirror.isOnMainline(commit)) {
                    entry.isLanded = true;
                }
                return Optional.of(useEntry(entry));
            }
        }
        candidates.removeIf(entry -> !isReusable(entry.result) || !(entry.isLanded || entry.result.equals(base)));
        for (Entry entry : candidates) {
            if (entry.equivalentTrees.contains(tree)) {
                return Optional.of(useEntry(entry));
            }
        }
        for (Entry entry : candidates) {
            if (inputCheck.hasSameInputs(entry.result, tree)) {
                if (entry.isLanded) {
                    entry.equivalentTrees.add(tree);
                }
                return Optional.of(useEntry(entry));
            }
        }
        return Optional.empty();
    }

    /** {@code isForMainline} says that the tree has landed or is about to. */
    synchronized void addGraph(CommandGraph result, boolean isLanded, boolean isForMainline) {
        entries.removeIf(other -> other.result.tree().equals(result.tree()));
        Entry entry = new Entry(result);
        entry.isLanded = isLanded;
        entry.isForMainline = isForMainline;
        entries.add(entry);
        useEntry(entry);
    }

    /** Forgets every result but {@code result}. */
    synchronized void retainGraph(CommandGraph result) {
        entries.removeIf(entry -> !entry.result.equals(result));
    }

    /** Returns the entries, the most recently used first. */
    private synchronized List<Entry> listEntries() {
        List<Long> version = inputCheck.program().readVersion();
        if (!version.equals(programVersion)) {
            programVersion = version;
            entries.clear();
        }
        return new ArrayList<>(Lists.reverse(entries));
    }

    private synchronized CommandGraph useEntry(Entry entry) {
        entry.isForMainline |= entry.isLanded;
        if (entries.remove(entry)) {
            entries.add(entry);
        }
        List<Entry> peers = entries.stream()
                .filter(other -> other.isForMainline == entry.isForMainline)
                .toList();
        if (peers.size() > MAX_ENTRY_COUNT) {
            entries.remove(peers.get(0));
        }
        return entry.result;
    }

    private boolean isReusable(CommandGraph result) {
        return result.inputs() != null && ticker.read() - result.endedAtNs() < MAX_REUSE_AGE.toNanos();
    }
}
