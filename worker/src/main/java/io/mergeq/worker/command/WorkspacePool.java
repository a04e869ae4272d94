package io.mergeq.worker.command;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends each workspace to one build at a time, and only to builds of its {@link CheckoutKey}. Beyond a maximum number, it deletes
 * the least recently used. One build may reserve the pool, to run alone. Thread-safe.
 */
final class WorkspacePool {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkspacePool.class);
    private static final long POLL_INTERVAL_MS = 100;

    private final Path dataDirectory;
    private final Path directory;
    private final int slotCount;
    private final int maxCount;
    private final ProcessMarker marker;
    private final WorkerRepositories repositories;
    private final Map<CheckoutKey, SlotCaches> cachesByKey = new HashMap<>();

    /** A stack, so that builds use few checkouts, and the most recently updated ones. */
    private final Deque<Workspace> freeWorkspaces = new ArrayDeque<>();

    /** The workspaces that are lent, or being deleted. */
    private final Set<Workspace> takenWorkspaces = new HashSet<>();

    private int deletionCount;
    private @Nullable BuildControl reservationOwner;

    /** Creates a pool with the workspaces that an earlier process left in {@code dataDirectory}. */
    WorkspacePool(
            Path dataDirectory, int slotCount, int maxCount, ProcessMarker marker, WorkerRepositories repositories)
            throws IOException {
        this.dataDirectory = dataDirectory;
        this.directory = WorkerDisk.getBuildsDirectory(dataDirectory).toRealPath();
        this.slotCount = slotCount;
        this.maxCount = maxCount;
        this.marker = marker;
        this.repositories = repositories;
        for (Path path : ImmutableList.sortedCopyOf(
                Comparator.comparingLong(path -> path.toFile().lastModified()), MoreFiles.listFiles(directory))) {
            Matcher name = CheckoutKey.WORKSPACE_NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                CheckoutKey key =
                        new CheckoutKey(Strings.nullToEmpty(name.group(1)), Strings.nullToEmpty(name.group(2)));
                freeWorkspaces.addFirst(createWorkspace(key, Integer.parseInt(name.group(3))));
            }
        }
    }

    /**
     * Waits while another build has reserved the pool, or a workspace of {@code key} for every slot still finishes a step of a stopped
     * build. Returns nothing if a stop is requested meanwhile.
     */
    synchronized Optional<Workspace> takeWorkspace(CheckoutKey key, BuildControl control) throws InterruptedException {
        if (!waitUntil(
                control,
                () -> selectWorkspaces(takenWorkspaces.stream(), key).count() < slotCount
                        && (reservationOwner == null || reservationOwner.equals(control)))) {
            return Optional.empty();
        }
        Workspace workspace = selectWorkspaces(freeWorkspaces.stream(), key)
                // An earlier process may have had more slots.
                .filter(free -> free.getIndex() < slotCount)
                .findFirst()
                .orElseGet(() -> createWorkspace(
                        key,
                        findUnusedNumber(
                                selectWorkspaces(streamWorkspaces(), key).map(Workspace::getIndex))));
        freeWorkspaces.remove(workspace);
        takenWorkspaces.add(workspace);
        return Optional.of(workspace);
    }

    synchronized void returnWorkspace(Workspace workspace) {
        takenWorkspaces.remove(workspace);
        if (workspace.mayHaveFiles()) {
            freeWorkspaces.addFirst(workspace);
        } else {
            freeWorkspaces.addLast(workspace);
        }
        notifyAll();
    }

    /** Deletes free workspaces until at most the maximum number is left. */
    void evictSurplus() throws InterruptedException {
        while (tryEvictWorkspace(maxCount)) {
            LOGGER.info("Evicted the least recently used checkout, because the worker keeps at most {}", maxCount);
        }
    }

    /** Deletes the least recently used free workspace, with the mirror that only it needs. Returns false if none is free. */
    boolean tryEvictWorkspace() throws InterruptedException {
        return tryEvictWorkspace(0);
    }

    private boolean tryEvictWorkspace(int keptCount) throws InterruptedException {
        Workspace workspace;
        synchronized (this) {
            if (freeWorkspaces.isEmpty()
                    || freeWorkspaces.size() + takenWorkspaces.size() - deletionCount <= keptCount) {
                return false;
            }
            workspace = freeWorkspaces.removeLast();
            takenWorkspaces.add(workspace);
            deletionCount++;
        }
        try {
            workspace.evictFiles();
            repositories.releaseRepository(workspace.getKey());
        } finally {
            removeWorkspace(workspace);
        }
        return true;
    }

    /** Lets only the build of {@code control} take a workspace until {@link #endReservation}, unless another build has that right. */
    synchronized boolean tryReserve(BuildControl control) {
        if (reservationOwner == null) {
            reservationOwner = control;
        }
        return reservationOwner.equals(control);
    }

    /** Deletes all workspaces once none is in use, or returns false if a stop is requested first. The pool must be reserved. */
    boolean evictAllWorkspaces(BuildControl control) throws InterruptedException {
        boolean isIdle = waitUntil(control, () -> takenWorkspaces.isEmpty());
        while (isIdle && tryEvictWorkspace()) {
            LOGGER.debug("Evicted a checkout, so that a build has the whole disk");
        }
        return isIdle;
    }

    synchronized void endReservation() {
        reservationOwner = null;
        notifyAll();
    }

    private synchronized Workspace createWorkspace(CheckoutKey key, int index) {
        repositories.retainRepository(key);
        return new Workspace(
                directory.resolve(key.formatName(Integer.toString(index))),
                marker.forWorkspace(findUnusedNumber(
                        streamWorkspaces().map(other -> (int) (other.getMarker().minLimit() - marker.minLimit())))),
                cachesByKey.computeIfAbsent(key, unused -> new SlotCaches(dataDirectory, key, slotCount)),
                key,
                index);
    }

    private synchronized void removeWorkspace(Workspace workspace) {
        takenWorkspaces.remove(workspace);
        deletionCount--;
        if (selectWorkspaces(streamWorkspaces(), workspace.getKey()).findAny().isEmpty()) {
            cachesByKey.remove(workspace.getKey());
        }
        notifyAll();
    }

    private Stream<Workspace> streamWorkspaces() {
        return Stream.concat(freeWorkspaces.stream(), takenWorkspaces.stream());
    }

    private static Stream<Workspace> selectWorkspaces(Stream<Workspace> workspaces, CheckoutKey key) {
        return workspaces.filter(workspace -> workspace.getKey().equals(key));
    }

    private static int findUnusedNumber(Stream<Integer> usedNumbers) {
        return usedNumbers.collect(BitSet::new, BitSet::set, BitSet::or).nextClearBit(0);
    }

    private synchronized boolean waitUntil(BuildControl control, BooleanSupplier condition)
            throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (control.isStopRequested()) {
                return false;
            }
            wait(POLL_INTERVAL_MS);
        }
        return true;
    }
}
