package io.mergeq.coordinator.health;

import com.google.common.collect.Iterables;
import io.mergeq.config.Credentials;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.WorkerSession;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Authenticates workers, and remembers those that presented a revoked token. It is thread-safe. */
public final class RevokedTokenCheck {
    /** A refused worker reconnects within seconds, so one that stays silent for this long has been stopped. */
    private static final Duration WORKER_RETENTION = Duration.ofMinutes(1);

    /** A refused CI job exits, and the next one is launched after the launcher's start timeout. */
    private static final Duration JOB_RETENTION = Duration.ofMinutes(10);

    private static final int MAX_NAME_COUNT = 5;

    private final Credentials credentials;
    private final InstantSource clock;
    private final Map<String, Instant> expirationsByName = new ConcurrentHashMap<>();

    public RevokedTokenCheck(Credentials credentials, InstantSource clock) {
        this.credentials = credentials;
        this.clock = clock;
    }

    /** Like {@link Credentials#isWorkerToken}. Only a token that this cluster signed is remembered. */
    public boolean authenticateToken(String token) {
        WorkerCredential credential = credentials.findSignedCredential(token).orElse(null);
        if (credential == null) {
            // The shared token of an upgraded cluster has no signature.
            return credentials.isWorkerToken(token);
        }
        if (credentials.isRevoked(credential)) {
            Duration retention = credential.kind() == WorkerCredential.Kind.WORKER ? WORKER_RETENTION : JOB_RETENTION;
            expirationsByName.put(credential.getHolderName(), clock.instant().plus(retention));
            return false;
        }
        expirationsByName.remove(credential.getHolderName());
        return Credentials.authenticatesCalls(credential);
    }

    /** Names the refused workers, except those that another coordinator has accepted with a new token. */
    public Optional<String> findProblem(QueueService service) {
        expirationsByName.values().removeIf(clock.instant()::isAfter);
        Set<String> names = new TreeSet<>(expirationsByName.keySet());
        if (!names.isEmpty()) {
            names.removeAll(service.readCopy((queue, submissions) -> queue.getLedger().getSessions().stream()
                            .filter(session -> !session.suspected())
                            .map(WorkerSession::workerName)
                            .collect(Collectors.toSet()))
                    .join());
        }
        if (names.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(String.join(", ", Iterables.limit(names, MAX_NAME_COUNT))
                + (names.size() > MAX_NAME_COUNT ? " and " + (names.size() - MAX_NAME_COUNT) + " more" : "")
                + " cannot connect with a revoked token; issue a new one with 'mergeq cluster add-worker'");
    }
}
