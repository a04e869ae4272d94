package io.mergeq.replication.raft;

import io.mergeq.protocol.raft.Incarnations;
import io.mergeq.protocol.storage.Envelope;
import io.mergeq.protocol.storage.StoredFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest known process of each member. Every start claims a higher incarnation and registers it with all peers, which
 * from then on ignore that member's earlier processes. Two processes with one id therefore never both count in a quorum.
 * Thread-safe.
 */
final class IncarnationTable {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationTable.class);

    /** An incarnation is a start count followed by random bits, which order two processes that claim the same count. */
    private static final int RANDOM_BIT_COUNT = 32;

    private final String nodeId;
    private final Path file;
    private final Duration activityTimeout;
    private final Map<String, Long> lastActivityNanos = new ConcurrentHashMap<>();
    private volatile Incarnations entries = Incarnations.getDefaultInstance();
    private volatile long ownIncarnation;
    private volatile boolean refusedByPeer;

    IncarnationTable(String nodeId, Path directory, Duration activityTimeout) throws IOException {
        this.nodeId = nodeId;
        this.file = directory.resolve("incarnations");
        this.activityTimeout = activityTimeout;
        try {
            if (Files.exists(file)) {
                entries = Envelope.unwrapMessage(Files.readAllBytes(file), Incarnations.parser(), file.toString());
            }
        } catch (StoredFormatException e) {
            LOG.warn("Fetching the incarnations from the peers: {}", e.getMessage());
        }
    }

    String getNodeId() {
        return nodeId;
    }

    Incarnations getEntries() {
        return entries;
    }

    /** Returns this process's incarnation, or 0 before it has claimed one. */
    long getOwnIncarnation() {
        return ownIncarnation;
    }

    /** Returns whether {@code incarnation} is claimed, and no later one of {@code memberId} is known. */
    boolean isLatest(String memberId, long incarnation) {
        return incarnation > 0 && incarnation >= entries.getEntriesOrDefault(memberId, 0);
    }

    boolean isOwnIncarnationLatest() {
        return !refusedByPeer && isLatest(nodeId, ownIncarnation);
    }

    /** Records that a peer knows a later process with this node's id. */
    void recordRefusal() {
        refusedByPeer = true;
    }

    synchronized void claimIncarnation() throws IOException {
        long startCount = (entries.getEntriesOrDefault(nodeId, 0) >> RANDOM_BIT_COUNT) + 1;
        long incarnation = (startCount << RANDOM_BIT_COUNT) | new SecureRandom().nextLong(1L << RANDOM_BIT_COUNT);
        mergeEntries(Incarnations.newBuilder().putEntries(nodeId, incarnation).build());
        ownIncarnation = incarnation;
    }

    /** Keeps the higher incarnation of each member, on disk. */
    synchronized void mergeEntries(Incarnations others) throws IOException {
        Map<String, Long> merged = new TreeMap<>(entries.getEntriesMap());
        others.getEntriesMap().forEach((memberId, incarnation) -> merged.merge(memberId, incarnation, Math::max));
        if (!merged.equals(entries.getEntriesMap())) {
            Incarnations updated =
                    Incarnations.newBuilder().putAllEntries(merged).build();
            RaftFiles.replaceFile(file, Envelope.wrapMessage(updated));
            entries = updated;
        }
    }

    /** Records that {@code memberId} has answered at its configured address, or has acted as the leader. */
    void recordActivity(String memberId) {
        lastActivityNanos.put(memberId, System.nanoTime());
    }

    boolean isActive(String memberId) {
        Long activityNanos = lastActivityNanos.get(memberId);
        return activityNanos != null && System.nanoTime() - activityNanos < activityTimeout.toNanos();
    }
}
