package io.mergeq.coordinator.health;

import com.google.common.base.Ascii;
import io.mergeq.api.ApiJson;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.HealthProblem.Kind;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private final Map<Key, Supplier<Optional<String>>> checks;
    private final Map<Kind, Supplier<Map<QueueName, String>>> sharedChecks;
    private final Map<Key, HealthProblem> localProblems;
    private final Map<String, List<HealthProblem>> problemsByPeer;

    /** Null for the view of the whole cluster. */
    private final @Nullable String queue;

    private record Key(Kind kind, @Nullable String queue) {}

    public ClusterHealth(InstantSource clock) {
        this.clock = clock;
        this.checks = new ConcurrentHashMap<>();
        this.sharedChecks = new ConcurrentHashMap<>();
        this.localProblems = new ConcurrentHashMap<>();
        this.problemsByPeer = new ConcurrentSkipListMap<>();
        this.queue = null;
    }

    private ClusterHealth(ClusterHealth cluster, QueueName queue) {
        this.clock = cluster.clock;
        this.checks = cluster.checks;
        this.sharedChecks = cluster.sharedChecks;
        this.localProblems = cluster.localProblems;
        this.problemsByPeer = cluster.problemsByPeer;
        this.queue = queue.value();
    }

    /** Returns a view whose checks belong to {@code name}, and which reports no problem of another queue. */
    public ClusterHealth forQueue(QueueName name) {
        return new ClusterHealth(this, name);
    }

    /** Registers {@code check}, which returns a message while the problem lasts. It runs once a second, so it must be short. */
    public void addCheck(Kind kind, Supplier<Optional<String>> check) {
        checks.put(new Key(kind, queue), check);
    }

    /** Like {@link #addCheck}, for the only check of {@code kind}, which reads the state of every queue in one pass. */
    public void addStateCheck(Kind kind, QueueService cluster, Function<QueueView, Optional<String>> check) {
        sharedChecks.put(
                kind,
                () -> cluster.readCopy((view, submissions) -> {
                            Map<QueueName, String> messagesByQueue = new HashMap<>();
                            view.getCluster()
                                    .getQueues()
                                    .forEach(state -> check.apply(state)
                                            .ifPresent(message -> messagesByQueue.put(state.getName(), message)));
                            return messagesByQueue;
                        })
                        .join());
    }

    /** Removes the checks of this view. Their problems end with the next {@link #runChecks}. */
    public void removeChecks() {
        Stream.of(Kind.values()).forEach(kind -> checks.remove(new Key(kind, queue)));
    }

    /** Returns the oldest of the coordinators' problems of each kind and queue. */
    public List<HealthProblem> listProblems() {
        Set<Key> keys = new HashSet<>();
        return streamProblems()
                .sorted(Comparator.comparing(HealthProblem::kind).thenComparingLong(HealthProblem::sinceMs))
                .filter(problem -> keys.add(new Key(problem.kind(), problem.queue())))
                .toList();
    }

    /** Returns the oldest of the coordinators' problems of {@code kind}. */
    public Optional<HealthProblem> findProblem(Kind kind) {
        return streamProblems()
                .filter(problem -> problem.kind() == kind)
                .min(Comparator.comparingLong(HealthProblem::sinceMs));
    }

    /** Runs every check once. The problem of a check that throws keeps its state. */
    public void runChecks() {
        checks.forEach((key, check) -> {
            try {
                check.get().ifPresentOrElse(message -> recordProblem(key, message), () -> clearProblem(key));
            } catch (RuntimeException e) {
                LOGGER.debug("The check for {} failed", describeKey(key), e);
            }
        });
        sharedChecks.forEach(this::runSharedCheck);
        localProblems.keySet().removeIf(key -> !checks.containsKey(key) && !sharedChecks.containsKey(key.kind()));
    }

    private void runSharedCheck(Kind kind, Supplier<Map<QueueName, String>> check) {
        try {
            Map<Key, String> messages = new HashMap<>();
            check.get().forEach((name, message) -> messages.put(new Key(kind, name.value()), message));
            messages.forEach(this::recordProblem);
            localProblems.keySet().stream()
                    .filter(key -> key.kind() == kind && !messages.containsKey(key))
                    .forEach(this::clearProblem);
        } catch (RuntimeException e) {
            LOGGER.debug("The check for {} failed", ApiJson.formatEnum(kind), e);
        }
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

    private Stream<HealthProblem> streamProblems() {
        return Stream.concat(
                        localProblems.values().stream(),
                        problemsByPeer.values().stream().flatMap(List::stream))
                .filter(problem -> queue == null || problem.queue() == null || queue.equals(problem.queue()));
    }

    private void recordProblem(Key key, String message) {
        HealthProblem previous = localProblems.get(key);
        String line = Ascii.truncate(message.strip().replaceAll("\\s+", " "), MAX_MESSAGE_LENGTH, "...");
        localProblems.put(
                key,
                new HealthProblem(
                        key.kind(), line, previous == null ? clock.millis() : previous.sinceMs(), key.queue()));
        if (previous == null) {
            LOGGER.warn("The problem {} began: {}", describeKey(key), line);
        }
    }

    private void clearProblem(Key key) {
        if (localProblems.remove(key) != null) {
            LOGGER.info("The problem {} ended", describeKey(key));
        }
    }

    private static String describeKey(Key key) {
        return ApiJson.formatEnum(key.kind())
                + (key.queue() == null || key.queue().equals(QueueName.DEFAULT.value())
                        ? ""
                        : " of queue " + key.queue());
    }
}
