package io.mergeq.coordinator.simulation;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.RemoteRefs;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A git remote in memory: a mainline and a fencing ref, which a push updates atomically by compare-and-swap. */
final class SimulatedRemote {
    static final String BRANCH_REF = "refs/heads/main";

    enum Fault {
        DIRECT_PUSH,
        OUTAGE,
        /** A push takes effect long after its sender's timeout. */
        LATE_PUSH,
        LOST_PUSH_RESPONSE,
        DECLINED_PUSH
    }

    /** {@code change} is null for a direct push and for the first commit. */
    record Commit(String id, String parentId, ChangeId change, List<String> targets) {}

    final SimulatedProcess process;
    final Set<Fault> coverage = EnumSet.noneOf(Fault.class);

    private final Environment environment;
    private final Map<String, Commit> commits = new HashMap<>();
    private Consumer<Commit> landingListener = commit -> {};
    private String tip;
    private String fence = "";
    private long faultsEndAtMs;

    SimulatedRemote(Environment environment) {
        this.environment = environment;
        process = new SimulatedProcess(environment, "remote");
        tip = createCommit(null, null, List.of(), 0);
    }

    /** Calls {@code listener} just before each commit of an intent reaches the mainline. */
    void setLandingListener(Consumer<Commit> listener) {
        landingListener = listener;
    }

    /** Schedules direct pushes and outages, and makes pushes unreliable, for {@code durationMs}. */
    void scheduleFaults(long durationMs) {
        SplittableRandom random = environment.random;
        faultsEndAtMs = environment.getNowMs() + durationMs;
        random.longs(random.nextInt(6), 0, durationMs)
                .forEach(delayMs -> environment.scheduleEvent(delayMs, this::pushDirectly));
        random.longs(random.nextInt(3), 0, durationMs)
                .forEach(delayMs -> environment.scheduleEvent(delayMs, () -> {
                    recordFault(Fault.OUTAGE);
                    process.pause(environment.drawDurationMs(1_000, 60_000));
                }));
    }

    RemoteRefs getRefs() {
        return new RemoteRefs(BRANCH_REF, tip, fence);
    }

    /** Returns the id of the commit, which depends only on the arguments. */
    String createCommit(String parentId, ChangeId change, List<String> targets, long timeS) {
        String id = Hashing.sha256()
                .hashUnencodedChars(parentId + " " + change + " " + targets + " " + timeS)
                .toString()
                .substring(0, 40);
        commits.put(id, new Commit(id, parentId, change, targets));
        return id;
    }

    /** Returns the commits after {@code baseId} up to {@code tipId}, oldest first. A null base selects all. */
    List<Commit> listCommits(String baseId, String tipId) {
        return Lists.reverse(Stream.iterate(
                        tipId,
                        id -> !Objects.equals(id, baseId),
                        id -> commits.get(id).parentId())
                .map(commits::get)
                .toList());
    }

    /** Applies {@code push} now or much later, and returns its response, which may never arrive. */
    <T> CompletableFuture<T> receivePush(Supplier<T> push) {
        if (drawFault(Fault.LATE_PUSH)) {
            process.scheduleTask(environment.drawDurationMs(1_500, 20_000), () -> {
                var unused = push.get();
            });
            return new CompletableFuture<>();
        }
        if (drawFault(Fault.DIRECT_PUSH)) {
            pushDirectly();
        }
        T result = push.get();
        return drawFault(Fault.LOST_PUSH_RESPONSE)
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(result);
    }

    /** Moves the mainline and the fence. A hook declines about one change in 25. */
    IntentOutcome.Kind landIntent(LandingIntent intent, String newFence) {
        if (intent.getChanges().stream().anyMatch(change -> change.value().hashCode() % 25 == 0)) {
            recordFault(Fault.DECLINED_PUSH);
            return IntentOutcome.Kind.DECLINED;
        }
        if (!tip.equals(intent.baseCommit()) || !replaceFence(intent.expectedFence(), newFence)) {
            return IntentOutcome.Kind.REMOTE_ERROR;
        }
        listCommits(tip, intent.getTipCommit()).forEach(landingListener);
        tip = intent.getTipCommit();
        return IntentOutcome.Kind.LANDED;
    }

    boolean replaceFence(String expectedFence, String newFence) {
        boolean matches = fence.equals(expectedFence);
        if (matches) {
            environment.recordTrace("the fence is now " + newFence);
            fence = newFence;
        }
        return matches;
    }

    private void pushDirectly() {
        List<String> targets = List.of("t" + environment.random.nextInt(8));
        tip = createCommit(tip, null, targets, environment.getNowMs());
        environment.recordTrace("pushed " + tip + " directly, on " + targets);
    }

    private boolean drawFault(Fault fault) {
        boolean occurs = environment.getNowMs() < faultsEndAtMs && environment.drawBoolean(0.15);
        if (occurs) {
            recordFault(fault);
        }
        return occurs;
    }

    private void recordFault(Fault fault) {
        environment.recordTrace(fault + " on the remote");
        coverage.add(fault);
    }
}
