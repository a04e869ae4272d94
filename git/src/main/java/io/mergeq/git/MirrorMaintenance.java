package io.mergeq.git;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the disk use of a mirror, in the background. Most new objects belong to trial merges, which no ref reaches. Git's
 * automatic collection leaves those loose and then gives up, so this packs them instead, as small deltas of one another. It
 * deletes them only after days, because a build or a landing may be using them. Thread-safe.
 */
final class MirrorMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(MirrorMaintenance.class);
    private static final Duration REPACK_INTERVAL = Duration.ofSeconds(30);
    private static final Duration COLLECTION_INTERVAL = Duration.ofDays(1);
    private static final Duration RETENTION = Duration.ofDays(3);
    private static final Duration TIMEOUT = Duration.ofHours(4);

    private static final int MAX_LOOSE_KIB = 16 << 10;
    private static final int MAX_PACK_COUNT = 50;

    private final Git git;
    private final MirrorFiles files;
    private final Path lfsDirectory;

    /** Its modification time is that of the latest collection. */
    private final Path collectionFile;

    private CompletableFuture<Void> run = CompletableFuture.allOf();
    private long runStartNs = System.nanoTime();

    MirrorMaintenance(Git git, MirrorFiles files, Path directory) {
        this.git = git.withTimeout(TIMEOUT).withCommandPrefix(List.of("nice"));
        this.files = files;
        this.lfsDirectory = directory.resolve("lfs");
        this.collectionFile = directory.resolve("last-collection");
    }

    /** Starts a run, unless one is in progress or started recently. */
    synchronized void requestRun() {
        if (run.isDone() && System.nanoTime() - runStartNs >= REPACK_INTERVAL.toNanos()) {
            runStartNs = System.nanoTime();
            run = CompletableFuture.runAsync(
                    () -> {
                        try {
                            if (needsRepack()) {
                                runMaintenance(Instant.now());
                            }
                        } catch (IOException e) {
                            LOGGER.warn(
                                    "The maintenance of the git mirror failed and will be repeated: {}",
                                    e.getMessage());
                        }
                    },
                    GitProcess.THREADS);
        }
    }

    private boolean needsRepack() throws GitException {
        Map<String, String> counts = Splitter.on('\n')
                .omitEmptyStrings()
                .withKeyValueSeparator(": ")
                .split(git.runCommand("count-objects", "--verbose").output());
        return Long.parseLong(counts.getOrDefault("size", "0")) > MAX_LOOSE_KIB
                || Long.parseLong(counts.getOrDefault("packs", "0")) > MAX_PACK_COUNT;
    }

    void runMaintenance(Instant now) throws IOException {
        // A geometric repack reads only the loose objects and the smallest packs.
        git.runCommand("repack", "--geometric=2", "-d", "-n", "--quiet", "--threads=1", "--no-write-bitmap-index");
        if (!Files.exists(collectionFile)) {
            Files.createFile(collectionFile);
        } else if (isOlder(collectionFile, now.minus(COLLECTION_INTERVAL))) {
            Files.setLastModifiedTime(collectionFile, FileTime.from(now));
            Instant expiry = now.minus(RETENTION);
            git.runCommand("gc", "--quiet", "--cruft", "--prune=@" + expiry.getEpochSecond() + " +0000");
            for (Path file : files.listFiles()) {
                if (file.startsWith(lfsDirectory) && isOlder(file, expiry)) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    private static boolean isOlder(Path file, Instant time) throws IOException {
        return Files.getLastModifiedTime(file).toInstant().isBefore(time);
    }
}
