package io.mergeq.git.targets;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the target command runs on the mainline's tip although no analysis waits for that. Only such a run updates the command's
 * cache, because the lander analyzes a tree before it lands. It also renews the graph that other trees reuse. Thread-safe.
 */
final class MainlineRefresher {
    private static final Logger LOG = LoggerFactory.getLogger(MainlineRefresher.class);
    private static final Duration RENEWAL_AGE = GraphCache.MAX_REUSE_AGE.dividedBy(2);
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

    /** A refresh is followed by a pause of this many times its duration, so that a busy mainline does not occupy a slot. */
    private static final int PAUSE_FACTOR = 2;

    private static final Duration MAX_PAUSE = Duration.ofMinutes(1);

    private final Mirror mirror;
    private final TargetCommand command;
    private final GraphCache cache;
    private final InputCheck inputCheck;
    private final Ticker ticker;

    private volatile OptionalLong usedAtNs = OptionalLong.empty();
    private volatile @Nullable CommandGraph latestRun;
    private volatile long refreshedAtNs;
    private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);
    private String checkedTip = "";

    MainlineRefresher(Mirror mirror, TargetCommand command, GraphCache cache, InputCheck inputCheck, Ticker ticker) {
        this.mirror = mirror;
        this.command = command;
        this.cache = cache;
        this.inputCheck = inputCheck;
        this.ticker = ticker;
        this.refreshedAtNs = ticker.read() - MAX_PAUSE.toNanos();
    }

    /** Most of a cluster's queues may never get a change, so nothing runs before the first call. */
    void recordUse() {
        usedAtNs = OptionalLong.of(ticker.read());
    }

    void recordMainlineRun(CommandGraph result) {
        latestRun = result;
    }

    /** Passes the tree of {@code tip} to {@code runner} if a run is due, and returns a future for the end of the latest one. */
    synchronized CompletableFuture<?> refreshMainline(
            String tip, Function<String, CompletableFuture<CommandGraph>> runner) throws GitException {
        if (usedAtNs.isEmpty()
                || !refresh.isDone()
                || isPaused()
                || (tip.equals(checkedTip) && !isRenewalDue())
                || !mirror.isOnMainline(tip)) {
            return refresh;
        }
        if (!tip.equals(checkedTip)) {
            recordUse();
        }
        String tree = mirror.readTreeId(tip);
        CommandGraph latest = latestRun;
        if (latest == null
                || isRenewalDue()
                || !(latest.tree().equals(tree) || inputCheck.hasSameInputs(latest, tree))) {
            Optional<CommandGraph> expected = cache.findGraph(tip, tree, null);
            refresh = runner.apply(tree).handle((result, error) -> {
                refreshedAtNs = ticker.read();
                if (error == null && expected.isPresent()) {
                    compareGraphs(tip, expected.get(), result);
                }
                return result;
            });
        }
        checkedTip = tip;
        return refresh;
    }

    private boolean isPaused() {
        Duration duration = command.findLatestDuration().orElse(Duration.ZERO);
        return ticker.read() - refreshedAtNs
                < Comparators.min(duration.multipliedBy(PAUSE_FACTOR), MAX_PAUSE)
                        .toNanos();
    }

    /** After a failed renewal, the next waits for a whole interval too. */
    private boolean isRenewalDue() {
        CommandGraph latest = latestRun;
        long nowNs = ticker.read();
        return latest != null
                && latest.inputs() != null
                && nowNs - latest.endedAtNs() >= RENEWAL_AGE.toNanos()
                && (refreshedAtNs - latest.endedAtNs() < RENEWAL_AGE.toNanos()
                        || nowNs - refreshedAtNs >= RENEWAL_AGE.toNanos())
                && nowNs - usedAtNs.orElseThrow() < IDLE_TIMEOUT.toNanos();
    }

    private void compareGraphs(String tip, CommandGraph expected, CommandGraph result) {
        if (!result.graph().findDifferentTargets(expected.graph()).isEmpty()
                || !expected.graph().findDifferentTargets(result.graph()).isEmpty()) {
            LOG.warn(
                    "The target graph of commit {} differs from that of tree {}, which has the same inputs. The target command"
                            + " depends on something outside the repository, or omits an input",
                    tip,
                    expected.tree());
            cache.retainGraph(result);
        }
    }
}
