package io.mergeq.coordinator.simulation;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.RemoteRefs;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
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
    /** The mean number of landings for each torn push of one kind. */
    private static final int PUSHES_PER_TEAR = 20;

    enum Fault {
        DIRECT_PUSH,
        OUTAGE,
        /** A push takes effect long after its sender's timeout. */
        LATE_PUSH,
        LOST_PUSH_RESPONSE,
        DECLINED_PUSH,
        /** The server fails after it has moved the fence of an atomic push, and before the mainline. */
        TORN_PUSH_OF_FENCE,
        /** The server fails after it has moved the mainline of an atomic push, and before the fence. */
        TORN_PUSH_OF_MAINLINE,
        /** The remote fails over to a replica that lacks the latest pushes. */
        ROLLBACK,
        /** A mirror answers reads with earlier refs. */
        LAGGING_READ,
        /** A worker's mirror lacks the commit of a build. */
        MISSING_COMMIT,
        REPAIRED_ROLLBACK,
        ACCEPTED_LOSS
    }

    /** {@code change} is null for a direct push and for the first commit. */
    record Commit(String id, String parentId, ChangeId change, List<String> targets) {}

    final SimulatedProcess process;
    final Set<Fault> coverage = EnumSet.noneOf(Fault.class);

    /** The tips that the operator has asked the coordinators to push again. */
    final Set<String> requestedRepairs = new HashSet<>();

    /** The commits whose loss the operator has accepted. */
    final Set<Commit> acceptedLosses = new HashSet<>();

    /** The tips that the coordinators have pushed again. */
    final Set<String> pushedRepairs = new HashSet<>();

    boolean tearsPushes;

    private final Environment environment;
    private final Map<String, Commit> commits = new HashMap<>();
    private Consumer<List<Commit>> landingListener = commit -> {};

    /** Every state of the refs that a replica may have, oldest first. */
    private final List<RemoteRefs> history = new ArrayList<>();

    /** These do not land again after a rollback, although a real remote would allow it. See journal/remote-rollback.md. */
    private final Set<String> decidedIntentIds = new HashSet<>();

    private int mirrorLag;
    private String tip;
    private String fence = "";
    private long faultsEndAtMs;

    SimulatedRemote(Environment environment) {
        this.environment = environment;
        process = new SimulatedProcess(environment, "remote");
        tip = createCommit(null, null, List.of(), 0);
        history.add(getRefs());
    }

    /** Calls {@code listener} just before the commits of an intent reach the mainline. */
    void setLandingListener(Consumer<List<Commit>> listener) {
        landingListener = listener;
    }

    /** Schedules direct pushes, outages, rollbacks and lags, and makes pushes unreliable, for {@code durationMs}. */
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
        random.longs(random.nextInt(3), 0, durationMs)
                .forEach(delayMs -> environment.scheduleEvent(delayMs, this::rollBackRefs));
        random.longs(random.nextInt(3), 0, durationMs).forEach(delayMs -> {
            environment.scheduleEvent(delayMs, () -> mirrorLag = random.nextInt(1, 4));
            environment.scheduleEvent(
                    Math.min(durationMs, delayMs + environment.drawDurationMs(1_000, 60_000)), () -> mirrorLag = 0);
        });
    }

    /** Returns the refs that a read gets. While the mirror lags, it answers every second read on average. */
    RemoteRefs readRefs() {
        if (mirrorLag == 0 || history.size() == 1 || environment.drawBoolean(0.5)) {
            return getRefs();
        }
        recordFault(Fault.LAGGING_READ);
        return history.get(Math.max(0, history.size() - 1 - mirrorLag));
    }

    /** Returns whether a worker can fetch the mainline commit {@code id}. */
    boolean servesCommit(String id) {
        boolean isServed = reachesCommit(readRefs().tip(), id);
        if (!isServed) {
            recordFault(Fault.MISSING_COMMIT);
        }
        return isServed;
    }

    boolean reachesCommit(String tipId, String id) {
        return listCommits(null, tipId).contains(commits.get(id));
    }

    /** Returns the commits of {@code tipId} that {@code otherTipId} lacks, oldest first. */
    List<Commit> listExclusiveCommits(String tipId, String otherTipId) {
        Set<Commit> otherCommits = Set.copyOf(listCommits(null, otherTipId));
        return listCommits(null, tipId).stream()
                .filter(commit -> !otherCommits.contains(commit))
                .toList();
    }

    private void rollBackRefs() {
        int keptCount = Math.max(1, history.size() - environment.random.nextInt(1, 6));
        if (keptCount < history.size()) {
            recordFault(Fault.ROLLBACK);
            history.subList(keptCount, history.size()).clear();
            tip = history.get(keptCount - 1).tip();
            fence = history.get(keptCount - 1).fence();
        }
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
        boolean isRepair = intent.getChanges().equals(List.of(ChangeId.MAINLINE));
        if (!isRepair
                && intent.getChanges().stream()
                        .anyMatch(change -> change.value().hashCode() % 25 == 0)) {
            recordFault(Fault.DECLINED_PUSH);
            return IntentOutcome.Kind.DECLINED;
        }
        if (decidedIntentIds.contains(intent.id())
                || !tip.equals(intent.baseCommit())
                || !fence.equals(intent.expectedFence())) {
            return IntentOutcome.Kind.REMOTE_ERROR;
        }
        Fault tear = drawTear(intent);
        replaceFence(intent, tear == Fault.TORN_PUSH_OF_MAINLINE ? fence : newFence);
        if (isRepair) {
            recordFault(Fault.REPAIRED_ROLLBACK);
            pushedRepairs.add(intent.getTipCommit());
        } else {
            landingListener.accept(listCommits(tip, intent.getTipCommit()));
        }
        tip = tear == Fault.TORN_PUSH_OF_FENCE ? tip : intent.getTipCommit();
        history.add(getRefs());
        return tear == null ? IntentOutcome.Kind.LANDED : IntentOutcome.Kind.REMOTE_ERROR;
    }

    /** Returns null for most pushes. The id of {@code intent} is random, and leaves the seed's other draws as they are. */
    private Fault drawTear(LandingIntent intent) {
        int draw = Math.floorMod(intent.id().hashCode(), PUSHES_PER_TEAR);
        if (!tearsPushes || environment.getNowMs() >= faultsEndAtMs || draw > 1) {
            return null;
        }
        Fault tear = draw == 0 ? Fault.TORN_PUSH_OF_FENCE : Fault.TORN_PUSH_OF_MAINLINE;
        recordFault(tear);
        return tear;
    }

    boolean abandonIntent(LandingIntent intent, String newFence) {
        return replaceFence(intent, newFence) && history.add(getRefs());
    }

    private boolean replaceFence(LandingIntent intent, String newFence) {
        boolean matches = fence.equals(intent.expectedFence());
        if (matches) {
            decidedIntentIds.add(intent.id());
            environment.recordTrace("the fence is now " + newFence);
            fence = newFence;
        }
        return matches;
    }

    private void pushDirectly() {
        List<String> targets = List.of("t" + environment.random.nextInt(8));
        tip = createCommit(tip, null, targets, environment.getNowMs());
        history.add(getRefs());
        environment.recordTrace("pushed " + tip + " directly, on " + targets);
    }

    private boolean drawFault(Fault fault) {
        boolean occurs = environment.getNowMs() < faultsEndAtMs && environment.drawBoolean(0.15);
        if (occurs) {
            recordFault(fault);
        }
        return occurs;
    }

    void recordFault(Fault fault) {
        environment.recordTrace(fault + " on the remote");
        coverage.add(fault);
    }
}
