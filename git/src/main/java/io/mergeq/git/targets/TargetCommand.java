package io.mergeq.git.targets;

import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import io.mergeq.config.Values;
import io.mergeq.config.shell.ShellScript;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.CapturedCommand;
import io.mergeq.sandbox.Sandbox;
import io.mergeq.sandbox.SharedCache;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one queue's target command on trees of the mirror. A run inherits only the cached files of runs on the mainline. Thread-safe. */
final class TargetCommand {
    static final String SOURCE_NAME = "the target command's output";

    private static final Logger LOG = LoggerFactory.getLogger(TargetCommand.class);
    private static final int MAX_OUTPUT_BYTES = 32 << 20;
    private static final long UNMEASURED_MEMORY_BYTES = 2L << 30;
    private static final int MEASURED_RUN_COUNT = 16;

    /** For the peer's fetch and checkout. */
    private static final Duration PEER_TIMEOUT_MARGIN = Duration.ofMinutes(1);

    /** Releases up to 0.5 refuse a graph with inputs, so a command that must work with those prints them only on request. */
    private static final String SCRIPT_PREFIX = "export MERGEQ_ACCEPTS_INPUTS=1; ";

    private final Mirror mirror;
    private final Settings settings;
    private final CapturedCommand command;
    private final SharedCache cache;
    private final CheckoutPool checkouts;
    private final TreePacks packs;
    private final Queue<Long> peakMemoryBytes = EvictingQueue.create(MEASURED_RUN_COUNT);
    private volatile boolean namesInputs;
    private volatile Optional<Duration> latestDuration = Optional.empty();

    /**
     * The command of one queue.
     *
     * @param directory holds the checkouts and the cache
     * @param sharesFiles whether runs can write to the same files, because they have no sandbox or it has writable paths
     */
    record Settings(String queue, String text, Duration timeout, Path directory, boolean sharesFiles) {}

    TargetCommand(Mirror mirror, Sandbox sandbox, Settings settings, Ticker ticker) {
        Path directory = settings.directory().resolve(mirror.getDirectory().getFileName() + "-targets");
        this.mirror = mirror;
        this.settings = settings;
        this.command = new CapturedCommand(
                sandbox,
                SCRIPT_PREFIX
                        + ShellScript.formatProgramExport(settings.text())
                        + ShellScript.createScript(settings.text()),
                MAX_OUTPUT_BYTES + 1);
        this.cache = new SharedCache(settings.directory(), "target-command");
        this.checkouts = new CheckoutPool(mirror, sandbox, directory, ticker);
        this.packs = new TreePacks(mirror, directory.resolveSibling(directory.getFileName() + "-packs"));
    }

    /** Returns a key that the queues of one repository share. */
    String getRepository() {
        return mirror.getDirectory().toString();
    }

    /** A command for release 0.5, which names no inputs, may rely on having the files outside its sandbox to itself. */
    boolean allowsConcurrency() {
        return !settings.sharesFiles() || namesInputs;
    }

    /** Records that the command has named its inputs on the mainline. */
    void recordInputs() {
        namesInputs = true;
    }

    CheckoutPool getCheckouts() {
        return checkouts;
    }

    /** Returns how long the latest run on this coordinator took. */
    Optional<Duration> findLatestDuration() {
        return latestDuration;
    }

    /** Returns the most memory that a recent run has used. */
    synchronized long estimateMemoryBytes() {
        return peakMemoryBytes.stream().max(Long::compare).orElse(UNMEASURED_MEMORY_BYTES);
    }

    /** Returns the output for {@code tree}. If that {@code isLanded}, later runs can read what this one writes to its home directory. */
    String runCommand(String tree, boolean isLanded) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        TreeCheckout checkout = checkouts.acquireCheckout();
        try (SharedCache.Lease lease = cache.openLease()) {
            checkout.checkOutTree(tree, lease);
            String output = runInCheckout(checkout, lease);
            if (isLanded) {
                lease.publishLayer(tree);
            }
            return output;
        } finally {
            checkouts.releaseCheckout(checkout);
            latestDuration = Optional.of(Duration.ofNanos(System.nanoTime() - startNs));
        }
    }

    /** Returns nothing if the run fails there, whatever the cause. */
    Optional<String> tryRunOnPeer(CommandPeer peer, String tree) throws InterruptedException {
        try {
            String base = mirror.getGit()
                    .runCommand("rev-parse", "--verify", mirror.getRefs().getLocalRef())
                    .getFirstLine();
            return Optional.of(peer.runCommand(
                    new CommandPeer.Request(
                            settings.queue(), settings.text(), base, tree, packs.createPack(base, tree)),
                    settings.timeout().plus(PEER_TIMEOUT_MARGIN)));
        } catch (IOException e) {
            LOG.info(
                    "The target command for tree {} will be repeated, because {} failed: {}",
                    tree,
                    peer.getId(),
                    e.getMessage());
            return Optional.empty();
        }
    }

    /** Adds the tree of another coordinator's {@code request} to the mirror. */
    void importTree(CommandPeer.Request request) throws IOException {
        if (!request.command().equals(settings.text())) {
            throw new IOException("queue " + settings.queue() + " has another target command on this coordinator");
        }
        packs.importPack(request.baseCommit(), request.pack());
    }

    private String runInCheckout(TreeCheckout checkout, SharedCache.Lease lease)
            throws IOException, InterruptedException {
        AtomicLong peakBytes = new AtomicLong();
        CapturedCommand.Result result;
        try {
            result = command.runCommand(
                    checkout.getDirectory(),
                    // Tools key the files that they share by this path.
                    settings.sharesFiles() ? checkout.getDirectory() : checkouts.createMountPoint(),
                    lease.getLayer(),
                    settings.timeout(),
                    bytes -> peakBytes.accumulateAndGet(bytes, Math::max));
        } catch (TimeoutException e) {
            throw new IOException(
                    "the target command exceeded its timeout of " + Values.formatDuration(settings.timeout()), e);
        } finally {
            recordMemory(peakBytes.get());
        }
        if (result.exitStatus() != 0) {
            throw new IOException(
                    "the target command exited with status " + result.exitStatus() + ": " + result.errorTail());
        }
        GraphParser.checkSize(SOURCE_NAME, result.outputBytes(), MAX_OUTPUT_BYTES);
        return result.output();
    }

    private synchronized void recordMemory(long bytes) {
        peakMemoryBytes.add(bytes);
    }
}
