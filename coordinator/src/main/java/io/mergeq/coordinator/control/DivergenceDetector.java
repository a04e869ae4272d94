package io.mergeq.coordinator.control;

import com.google.common.collect.Sets;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.loop.EventLoop;
import io.mergeq.replication.Membership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this replica's {@link StateDigests} with its peers'. It completes the {@link StateVerification} if a majority has the
 * same state, and stops the node if a majority agrees on another.
 */
final class DivergenceDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceDetector.class);

    /** Lets the peers apply the same entry, and skips all but the last digest of a replay. */
    private static final long COMPARISON_DELAY_MS = 2_000;

    private static final long MIN_RETRY_DELAY_MS = 20;
    private static final long MAX_RETRY_DELAY_MS = 30_000;
    private static final long REQUEST_INTERVAL_MS = 1_000;
    private static final long FAILED_REQUEST_DELAY_MS = 100;

    private final EventLoop loop;
    private final String nodeId;

    private final StateVerification verification;
    private final QueueService service;
    private final Supplier<Membership> membership;
    private final Function<String, PeerService> peersById;
    private EventLoop.Timer comparisonTimer = () -> {};
    private EventLoop.Timer requestTimer = () -> {};
    private boolean requesting;

    DivergenceDetector(
            EventLoop loop,
            String nodeId,
            StateVerification verification,
            QueueService service,
            Supplier<Membership> membership,
            Function<String, PeerService> peersById) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.verification = verification;
        this.service = service;
        this.membership = membership;
        this.peersById = peersById;
    }

    /** Requests digests until the state is verified. */
    void startVerification() {
        if (!requesting) {
            requestDigest();
        }
    }

    void observeDigest(long index, long digest) {
        comparisonTimer.cancel();
        comparisonTimer = loop.scheduleTask(COMPARISON_DELAY_MS, () -> compareDigests(index, digest));
        verifyDigest(index, digest, MIN_RETRY_DELAY_MS);
    }

    private void requestDigest() {
        if (verification.awaitsDigest() && membership.get().hasQuorum(Set.of(nodeId))) {
            verification.recordAgreement(Long.MAX_VALUE);
        }
        requesting = verification.awaitsDigest();
        if (requesting) {
            scheduleRequest(REQUEST_INTERVAL_MS);
            loop.handleCompletion(
                    service.executeCommands(StateDigests.REQUEST),
                    rejections -> {},
                    error -> scheduleRequest(FAILED_REQUEST_DELAY_MS));
        }
    }

    private void scheduleRequest(long delayMs) {
        requestTimer.cancel();
        requestTimer = loop.scheduleTask(delayMs, this::requestDigest);
    }

    /** Repeats the comparison, because a peer may not have applied the entry yet. */
    private void verifyDigest(long index, long digest, long retryDelayMs) {
        if (verification.awaitsDigest(index) && retryDelayMs <= MAX_RETRY_DELAY_MS) {
            compareDigests(index, digest);
            loop.scheduleTask(retryDelayMs, () -> verifyDigest(index, digest, 2 * retryDelayMs));
        }
    }

    private void compareDigests(long index, long localDigest) {
        Membership members = membership.get();
        Map<Long, Set<String>> memberIdsByDigest = new HashMap<>(Map.of(localDigest, Sets.newHashSet(nodeId)));
        for (String peerId : Sets.difference(members.getMemberIds(), Set.of(nodeId))) {
            loop.handleCompletion(
                    peersById.apply(peerId).readStateDigest(index, StateDigests.VERSION),
                    peerDigest -> peerDigest.ifPresent(digest -> {
                        Set<String> memberIds = memberIdsByDigest.computeIfAbsent(digest, unused -> new HashSet<>());
                        memberIds.add(peerId);
                        if (digest != localDigest) {
                            reportMismatch(index, localDigest, digest, memberIds, members);
                        } else if (members.hasQuorum(memberIds) || isMajority(memberIds, members)) {
                            verification.recordAgreement(index);
                        }
                    }),
                    error -> LOGGER.debug("A peer gave no digest of log entry {}", index, error));
        }
    }

    private static void reportMismatch(
            long index, long localDigest, long peerDigest, Set<String> peerIds, Membership members) {
        String mismatch =
                "the state after log entry %d has digest %x here and %x".formatted(index, localDigest, peerDigest);
        if (isMajority(peerIds, members)) {
            throw new IllegalStateException(
                    mismatch
                            + " on a majority of the coordinators; move this coordinator's data directory aside and restart it, so that it copies their state");
        }
        LOGGER.error("Replicas have diverged: {} on {}", mismatch, peerIds);
    }

    private static boolean isMajority(Set<String> memberIds, Membership members) {
        return 2 * memberIds.size() > members.getMemberIds().size();
    }
}
