package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.mergeq.protocol.transport.RpcAddress;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** In-process nodes with real storage, connected by one {@link TcpProxy} per ordered pair. */
final class TestCluster implements AutoCloseable {
    static final String PEER_TOKEN = "peer-token";
    static final String WORKER_TOKEN = "worker-token";
    static final int NO_SNAPSHOTS = Integer.MAX_VALUE;

    String clusterId = UUID.randomUUID().toString();
    final List<String> nodeIds = new ArrayList<>();
    boolean requiresState;

    private final Path directory;
    private final int snapshotEntryCount;
    private final Duration demotionTimeout;
    private final Map<String, TestNode> nodes = new ConcurrentHashMap<>();
    private final Map<String, Integer> ports = new ConcurrentHashMap<>();
    private final Map<List<String>, TcpProxy> proxies = new HashMap<>();
    private final Map<List<String>, Integer> stalePorts = new ConcurrentHashMap<>();
    private final List<TcpProxy> detachedProxies = new ArrayList<>();
    private final List<String> acknowledgedValues = new ArrayList<>();
    private final Map<String, String> directoryNames = new HashMap<>();
    private int nextValue;

    /** Starts every node and waits until all are ready. */
    TestCluster(Path directory, int nodeCount, int snapshotEntryCount, Duration demotionTimeout) throws IOException {
        this.demotionTimeout = demotionTimeout;
        this.directory = directory;
        this.snapshotEntryCount = snapshotEntryCount;
        for (int index = 0; index < nodeCount; index++) {
            defineNode();
        }
        startAllNodes();
    }

    /** Returns the id of a further node, which is in the configuration of the nodes that start from now on. */
    String defineNode() throws IOException {
        String nodeId = "node-" + nodeIds.size();
        for (String peerId : nodeIds) {
            proxies.put(List.of(nodeId, peerId), createProxy(nodeId, peerId));
            proxies.put(List.of(peerId, nodeId), createProxy(peerId, nodeId));
        }
        proxies.put(List.of(nodeId, nodeId), createProxy(nodeId, nodeId));
        nodeIds.add(nodeId);
        return nodeId;
    }

    static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(5))
                .until(condition);
    }

    static boolean awaitSuccess(CompletableFuture<?> future) {
        return future.handle((result, error) -> error == null)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
    }

    static RpcAddress createAddress(int port) {
        return new RpcAddress("127.0.0.1", port);
    }

    void startAllNodes() throws IOException {
        for (String nodeId : nodeIds) {
            if (!nodes.containsKey(nodeId)) {
                startNode(nodeId);
            }
        }
        waitUntilReady();
    }

    /** Waits until every running node is ready. */
    void waitUntilReady() {
        waitUntil(() ->
                nodes.values().stream().allMatch(node -> node.log().getStatus().ready()));
    }

    TransportOptions createTransportOptions(String nodeId) {
        Map<String, RpcAddress> members = new HashMap<>();
        nodeIds.forEach(targetId -> members.put(
                targetId, createAddress(proxies.get(List.of(nodeId, targetId)).getPort())));
        return new TransportOptions(
                clusterId,
                nodeId,
                createAddress(0),
                members,
                null,
                PEER_TOKEN,
                PEER_TOKEN::equals,
                WORKER_TOKEN::equals,
                null);
    }

    TestNode startNode(String nodeId) throws IOException {
        RaftLogOptions defaults = RaftLogOptions.createDefault(getDirectory(nodeId));
        TestNode node = TestNode.start(
                createTransportOptions(nodeId),
                new RaftLogOptions(
                        defaults.directory(),
                        defaults.electionTimeout(),
                        defaults.snapshotInterval(),
                        snapshotEntryCount,
                        demotionTimeout,
                        requiresState));
        nodes.put(nodeId, node);
        ports.put(nodeId, node.transport().getListenPort());
        return node;
    }

    void stopNode(String nodeId) {
        ports.remove(nodeId);
        nodes.remove(nodeId).close();
    }

    /**
     * Gives up a running node, whose calls stall from now on. Only {@code stalePeerId} keeps its address; the other nodes
     * reach the next node with its id. The caller closes the result.
     */
    TestNode detachNode(String nodeId, String stalePeerId) throws IOException {
        stalePorts.put(List.of(stalePeerId, nodeId), ports.remove(nodeId));
        for (String peerId : listOtherIds(nodeId)) {
            TcpProxy proxy = proxies.put(List.of(nodeId, peerId), createProxy(nodeId, peerId));
            proxy.setPaused(true);
            detachedProxies.add(proxy);
            proxies.get(List.of(peerId, nodeId)).resetConnections();
        }
        directoryNames.put(nodeId, nodeId + "-replacement");
        return nodes.remove(nodeId);
    }

    void resumeDetachedNodes() {
        detachedProxies.forEach(proxy -> proxy.setPaused(false));
    }

    void correctStaleAddresses() {
        stalePorts.clear();
        resetConnections();
    }

    private TcpProxy createProxy(String sourceId, String targetId) throws IOException {
        return new TcpProxy(() -> stalePorts.getOrDefault(List.of(sourceId, targetId), ports.get(targetId)));
    }

    void stopAllNodes() {
        nodes.keySet().forEach(this::stopNode);
    }

    TestNode getNode(String nodeId) {
        return nodes.get(nodeId);
    }

    Path getDirectory(String nodeId) {
        return directory.resolve(directoryNames.getOrDefault(nodeId, nodeId));
    }

    void eraseDisk(String nodeId) throws IOException {
        FileUtils.deleteDirectory(getDirectory(nodeId).toFile());
    }

    /** Returns the log index of the node's latest complete snapshot, or 0. */
    long getSnapshotIndex(String nodeId) throws IOException {
        try (Stream<Path> paths = Files.list(getDirectory(nodeId).resolve("snapshots"))) {
            return paths.map(path -> path.getFileName().toString().replaceAll("\\D", ""))
                    .filter(digits -> !digits.isEmpty())
                    .mapToLong(Long::parseLong)
                    .max()
                    .orElse(0);
        }
    }

    /** Stalls or resumes all traffic to and from {@code nodeId}. */
    void setIsolated(String nodeId, boolean isolated) {
        proxies.forEach((link, proxy) -> {
            if (link.contains(nodeId)) {
                proxy.setPaused(isolated);
            }
        });
    }

    /** Stalls or resumes only the calls that {@code sourceId} makes to {@code targetId}. */
    void setCallsPaused(String sourceId, String targetId, boolean paused) {
        proxies.get(List.of(sourceId, targetId)).setPaused(paused);
    }

    /** Stalls the calls in both directions between two nodes. */
    void blockLink(String firstId, String secondId) {
        setCallsPaused(firstId, secondId, true);
        setCallsPaused(secondId, firstId, true);
    }

    /** Limits the bandwidth of the calls that {@code sourceId} makes, and of their responses. */
    void limitBandwidth(String sourceId, int maxBytesPerMs) {
        nodeIds.forEach(targetId -> proxies.get(List.of(sourceId, targetId)).setMaxBytesPerMs(maxBytesPerMs));
    }

    void setOneWayDelayMs(long delayMs) {
        proxies.values().forEach(proxy -> proxy.setDelayMs(delayMs));
    }

    void resetConnections() {
        proxies.values().forEach(TcpProxy::resetConnections);
    }

    TestNode waitForLeader() {
        return waitForLeaderAmong(nodes.values());
    }

    static TestNode waitForLeaderAmong(Collection<TestNode> candidates) {
        AtomicReference<TestNode> leader = new AtomicReference<>();
        waitUntil(() -> {
            candidates.stream()
                    .filter(node -> awaitSuccess(node.log().confirmLeadership(node.state().leaderTerm)))
                    .forEach(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }

    List<String> listOtherIds(String nodeId) {
        return nodeIds.stream().filter(otherId -> !otherId.equals(nodeId)).toList();
    }

    /** Proposes unique values until {@code count} more are acknowledged. */
    void commitValues(int count) {
        int expectedCount = acknowledgedValues.size() + count;
        waitUntil(() -> {
            proposeValues(expectedCount - acknowledgedValues.size(), () -> {});
            return acknowledgedValues.size() == expectedCount;
        });
    }

    /** Proposes {@code count} unique values, runs {@code fault} while they are in flight, and records the acknowledged ones. */
    void proposeValues(int count, Runnable fault) {
        TestNode leader = waitForLeader();
        List<String> values =
                Stream.generate(() -> "value-" + nextValue++).limit(count).toList();
        List<CompletableFuture<Long>> results =
                values.stream().map(leader::proposeValue).toList();
        fault.run();
        IntStream.range(0, count)
                .filter(index -> awaitSuccess(results.get(index)))
                .forEach(index -> acknowledgedValues.add(values.get(index)));
    }

    /** Commits values until every running node has saved another snapshot. */
    void commitUntilSnapshot() {
        long startIndex = waitForLeader().log().getStatus().lastLogIndex();
        commitValues(snapshotEntryCount);
        nodes.keySet().forEach(nodeId -> waitUntil(() -> getSnapshotIndex(nodeId) > startIndex));
    }

    /** Asserts that the running nodes hold the same values, with each acknowledged value once and in order. */
    void assertConsistent() {
        commitValues(1);
        List<String> expected = waitForLeader().readValues();
        assertThat(expected.stream()
                        .filter(Set.copyOf(acknowledgedValues)::contains)
                        .toList())
                .isEqualTo(acknowledgedValues);
        nodes.values()
                .forEach(node -> assertThat(node.readValues()).as(node.id()).isEqualTo(expected));
    }

    @Override
    public void close() throws IOException {
        stopAllNodes();
        for (TcpProxy proxy : Iterables.concat(proxies.values(), detachedProxies)) {
            proxy.close();
        }
    }
}
