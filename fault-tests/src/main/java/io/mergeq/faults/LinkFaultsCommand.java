package io.mergeq.faults;

import io.mergeq.api.CoordinatorList;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.Converters;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.replay.Replay;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code fault-tests/run link-faults}. */
@Command(
        name = "link-faults",
        description = "Fail each link between coordinators, kill each coordinator, and time the survivors.")
final class LinkFaultsCommand extends ScenarioCommand {
    private static final long MAX_OUTAGE_MS = 5_000;
    /** The expected time for a trial's restarts, in addition to the fault. */
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(12);

    /** The roles at the start of a trial, in the order of {@link #listByRole}. */
    private enum Role {
        LEADER,
        FOLLOWER,
        OTHER_FOLLOWER
    }

    private record LinkFault(Role source, Role destination, boolean bothWays) {}

    /** With {@code restartsOtherEnd}, the link's surviving end restarts during the fault. */
    private record Trial(LinkFault link, Role dying, boolean restartsOtherEnd) {
        boolean keepsSurvivorsConnected() {
            return dying == link.source || dying == link.destination;
        }

        @Override
        public String toString() {
            return (link.source + (link.bothWays ? " <-> " : " -> ") + link.destination + ", " + dying + " dies"
                            + (restartsOtherEnd ? " after the other end restarts" : ""))
                    .toLowerCase(Locale.ROOT);
        }
    }

    private static final List<LinkFault> LINK_FAULTS = List.of(
            new LinkFault(Role.LEADER, Role.FOLLOWER, true),
            new LinkFault(Role.FOLLOWER, Role.OTHER_FOLLOWER, true),
            new LinkFault(Role.LEADER, Role.FOLLOWER, false),
            new LinkFault(Role.FOLLOWER, Role.LEADER, false),
            new LinkFault(Role.FOLLOWER, Role.OTHER_FOLLOWER, false));

    @Option(
            names = "--fault-seconds",
            paramLabel = "S",
            converter = Converters.PositiveInt.class,
            description = "The time from the link's failure until the death. Default: ${DEFAULT-VALUE}.")
    private int faultDurationS = 10;

    @Option(
            names = "--trials",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Run only the first N trials. Default: all 25.")
    private int maxTrialCount = Integer.MAX_VALUE;

    private final Map<Trial, Long> outagesMs = new LinkedHashMap<>();

    @Override
    Duration getLoadDuration() {
        return getWarmUp()
                .plus(RECOVERY_DURATION
                        .plusSeconds(faultDurationS)
                        .multipliedBy(listTrials().size()));
    }

    @Override
    void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException {
        Random random = new Random(load.seed);
        Thread.sleep(getWarmUp().toMillis());
        for (Trial trial : listTrials()) {
            runTrial(cluster, injector, trial, random);
        }
    }

    @Override
    List<CheckResult> checkGoals(RunRecords records) {
        List<CheckResult> results = new ArrayList<>();
        outagesMs.forEach((trial, outageMs) -> results.add(FaultGoals.createGoalResult(
                "outage", outageMs <= MAX_OUTAGE_MS, "%d ms (goal %d): %s".formatted(outageMs, MAX_OUTAGE_MS, trial))));
        return results;
    }

    private List<Trial> listTrials() {
        return LINK_FAULTS.stream()
                .flatMap(link -> Stream.of(Role.values())
                        .flatMap(dying -> Stream.of(new Trial(link, dying, false), new Trial(link, dying, true))))
                .filter(trial -> trial.keepsSurvivorsConnected() || !trial.restartsOtherEnd)
                .limit(maxTrialCount)
                .toList();
    }

    /** If the faulty link separates the survivors, it is repaired at the death, and their outage counts from then. */
    private void runTrial(FaultCluster cluster, FaultInjector injector, Trial trial, Random random)
            throws IOException, InterruptedException {
        List<LocalNode> nodes = listByRole(cluster);
        Function<Role, LocalNode> findNode =
                role -> nodes.get(List.of(Role.values()).indexOf(role));
        LocalNode dying = findNode.apply(trial.dying);
        LinkFault link = trial.link;
        injector.blockLink(findNode.apply(link.source), findNode.apply(link.destination), link.bothWays, random, () -> {
            long deathNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(faultDurationS);
            if (trial.restartsOtherEnd) {
                restartNode(cluster, findNode.apply(trial.dying == link.source ? link.destination : link.source));
            }
            TimeUnit.NANOSECONDS.sleep(deathNanos - System.nanoTime());
            // A paused process resets no connection, like a machine without power.
            cluster.signalNodes(List.of(dying), "STOP");
            if (trial.keepsSurvivorsConnected()) {
                measureOutage(cluster, trial, dying);
            }
        });
        if (!trial.keepsSurvivorsConnected()) {
            measureOutage(cluster, trial, dying);
        }
        injector.injectFault(Fault.KILL, dying, random, () -> {});
    }

    /** Returns once the new process has heard from every voter and is one itself. Until then, it needs the dying node. */
    private static void restartNode(FaultCluster cluster, LocalNode node) {
        cluster.stopNodes(List.of(node), "KILL");
        cluster.startNode(node);
        FaultCluster.waitUntil(
                node.name() + " to hear from its peers",
                () -> cluster.hasStatus(node, status -> status.waitingForPeers().isEmpty()));
        QueueClient client = new QueueClient(cluster.getClientConfig(), Replay.RETRY_TIMEOUT);
        FaultCluster.waitUntil(
                node.name() + " to be a voter",
                () -> client.getMembership().listCoordinators().coordinators().stream()
                        .allMatch(CoordinatorList.Coordinator::voter));
    }

    /** Records the time until every survivor has acknowledged a submission. */
    private void measureOutage(FaultCluster cluster, Trial trial, LocalNode dying) {
        long startNanos = System.nanoTime();
        for (LocalNode node : cluster.listNodes(NodeRole.COORDINATOR)) {
            if (!node.equals(dying)) {
                QueueClient.forCoordinator(
                                cluster.getClientConfig(), node.findUrl().orElseThrow(), Replay.RETRY_TIMEOUT)
                        .submitChange(
                                PinnedClient.createIndependentChange("link-" + outagesMs.size() + "-" + node.name()));
            }
        }
        outagesMs.put(trial, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    private static List<LocalNode> listByRole(FaultCluster cluster) {
        LocalNode leader = cluster.awaitLeader();
        return cluster.listNodes(NodeRole.COORDINATOR).stream()
                .sorted(Comparator.comparing(node -> !node.equals(leader)))
                .toList();
    }
}
