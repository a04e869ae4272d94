package io.mergeq.git;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds and removes damage in a mirror. Git syncs packs, but neither loose objects nor refs, so the repair after a power
 * loss keeps the packs. Any other damage empties the mirror.
 */
final class MirrorRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(MirrorRepair.class);
    private static final Duration FSCK_TIMEOUT = Duration.ofHours(4);

    private final MirrorFiles files;
    private final Git git;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final AtomicInteger generation = new AtomicInteger();

    private interface FileEdit {
        void editFiles() throws IOException;
    }

    MirrorRepair(MirrorFiles files, Git git) {
        this.files = files;
        this.git = git;
    }

    /** Returns a number that increases before and after each repair. */
    int getGeneration() {
        return generation.get();
    }

    /** Returns the lock under which no repair modifies a ref or an object. */
    Lock getSharedLock() {
        return lock.readLock();
    }

    /** Scans loose objects, commit graphs, pack checksums and refs, and returns whether it had to repair any. It reads no history. */
    boolean repairFiles() throws IOException {
        files.writeLayout();
        ObjectFiles objects = files.getObjects();
        List<Path> damagedFiles = new ArrayList<>();
        for (Path file : files.listFiles()) {
            if (objects.isMismatchedPackIndex(file)) {
                emptyMirror(file + " does not match its pack");
                return true;
            }
            if (objects.isDamagedLooseObject(file) || objects.isDamagedCommitGraph(file)) {
                damagedFiles.add(file);
            }
        }
        if (damagedFiles.isEmpty() && hasValidRefs()) {
            return false;
        }
        LOGGER.warn("The git mirror is damaged; rolling back its refs and deleting {} files", damagedFiles.size());
        editExclusively(() -> {
            files.rollBackRefs();
            for (Path file : damagedFiles) {
                Files.deleteIfExists(file);
            }
            if (!hasValidRefs()) {
                emptyMirror("the commit of the rollback is missing");
            }
        });
        return true;
    }

    /** Verifies the checksum of every pack, and empties the mirror if one is wrong. */
    void repairPacks() throws IOException {
        for (Path file : files.listFiles()) {
            if (files.getObjects().isDamagedPack(file)) {
                emptyMirror(file + " has a wrong checksum");
                return;
            }
        }
    }

    /** Verifies every object and link, and returns whether it had to empty the mirror. */
    boolean repairObjectGraph() throws IOException {
        LOGGER.info("Checking the git mirror after an error of git");
        List<String> arguments = new ArrayList<>(List.of("fsck", "--no-dangling", "--no-reflogs", "--no-progress"));
        // By default git reads the refs last, and reports the objects of a concurrent fetch as missing.
        listRefs().requireSuccess().output().lines().distinct().forEach(arguments::add);
        Optional<String> damage =
                DamageMessages.findFsckDamage(git.withTimeout(FSCK_TIMEOUT).runUnchecked("", arguments));
        if (damage.isPresent()) {
            emptyMirror(damage.get());
        }
        return damage.isPresent();
    }

    void evictFiles() throws IOException {
        editExclusively(files::deleteDownloads);
    }

    private boolean hasValidRefs() throws GitException {
        return listRefs().exitStatus() == 0;
    }

    /** Fails if a ref is unreadable or its object is missing. */
    private GitResult listRefs() throws GitException {
        return git.runUnchecked("", List.of("rev-list", "--no-walk", "--glob=refs/*"));
    }

    private void emptyMirror(String cause) throws IOException {
        LOGGER.warn("The git mirror is damaged and will be cloned again: {}", cause);
        editExclusively(files::deleteRefsAndObjects);
    }

    private void editExclusively(FileEdit edit) throws IOException {
        lock.writeLock().lock();
        try {
            generation.incrementAndGet();
            edit.editFiles();
        } finally {
            generation.incrementAndGet();
            lock.writeLock().unlock();
        }
    }
}
