package io.mergeq.coordinator.health;

import com.google.common.base.Ascii;
import io.mergeq.api.ApiJson;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.HealthProblem.Kind;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The problems that any coordinator has detected. Each one appears in {@code mergeq status}, on the web page and in the metric
 * {@code mergeq_problem}. It is thread-safe, and reads do not block.
 */
public final class ClusterHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterHealth.class);
    private static final int MAX_MESSAGE_LENGTH = 1_000;

    private final InstantSource clock;
    private final Map<Kind, Supplier<Optional<String>>> checks = new ConcurrentHashMap<>();
    private final Map<Kind, HealthProblem> localProblems = new ConcurrentHashMap<>();
    private final Map<String, List<HealthProblem>> problemsByPeer = new ConcurrentSkipListMap<>();

    public ClusterHealth(InstantSource clock) {
        this.clock = clock;
    }

    /** Registers {@code check}, which returns a message while the problem lasts. It runs once a second, so it must be short. */
    public void addCheck(Kind kind, Supplier<Optional<String>> check) {
        checks.put(kind, check);
    }

    public List<HealthProblem> listProblems() {
        return Stream.of(Kind.values())
                .flatMap(kind -> findProblem(kind).stream())
                .toList();
    }

    /** Returns the oldest of the coordinators' problems of {@code kind}. */
    public Optional<HealthProblem> findProblem(Kind kind) {
        return Stream.concat(
                        localProblems.values().stream(),
                        problemsByPeer.values().stream().flatMap(List::stream))
                .filter(problem -> problem.kind() == kind)
                .min(Comparator.comparingLong(HealthProblem::sinceMs));
    }

    /** Runs every check once. The problem of a check that throws keeps its state. */
    public void runChecks() {
        checks.forEach((kind, check) -> {
            try {
                check.get().ifPresentOrElse(message -> recordProblem(kind, message), () -> clearProblem(kind));
            } catch (RuntimeException e) {
                LOGGER.debug("The check for {} failed", kind, e);
            }
        });
    }

    List<HealthProblem> listLocalProblems() {
        return List.copyOf(localProblems.values());
    }

    void setPeerProblems(String peerId, List<HealthProblem> problems) {
        problemsByPeer.put(peerId, problems);
    }

    void retainPeers(List<String> peerIds) {
        problemsByPeer.keySet().retainAll(peerIds);
    }

    private void recordProblem(Kind kind, String message) {
        HealthProblem previous = localProblems.get(kind);
        String line = Ascii.truncate(message.strip().replaceAll("\\s+", " "), MAX_MESSAGE_LENGTH, "...");
        localProblems.put(kind, new HealthProblem(kind, line, previous == null ? clock.millis() : previous.sinceMs()));
        if (previous == null) {
            LOGGER.warn("The problem {} began: {}", ApiJson.formatEnum(kind), line);
        }
    }

    private void clearProblem(Kind kind) {
        if (localProblems.remove(kind) != null) {
            LOGGER.info("The problem {} ended", ApiJson.formatEnum(kind));
        }
    }
}
