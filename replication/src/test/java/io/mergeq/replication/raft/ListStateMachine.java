package io.mergeq.replication.raft;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.mergeq.replication.CapturedSnapshot;
import io.mergeq.replication.CommittedEntry;
import io.mergeq.replication.LogStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A state machine whose state is the list of applied values. */
final class ListStateMachine implements LogStateMachine<String> {
    static final String FAILING_VALUE = "throw in applyEntries";

    private final List<String> values = new ArrayList<>();
    final List<String> contexts = Collections.synchronizedList(new ArrayList<>());
    final List<Integer> valueCountsAtReadiness = Collections.synchronizedList(new ArrayList<>());
    final AtomicInteger loadedSnapshotCount = new AtomicInteger();
    volatile CommittedEntry<String> lastEntry;
    volatile boolean hasOldMember;
    volatile String verificationError;
    final AtomicInteger failedVerificationCount = new AtomicInteger();
    volatile long leaderTerm;
    volatile Throwable fatalError;

    /** Runs before each batch of entries is applied. */
    volatile Runnable applyHook = () -> {};

    /** Runs before each verification of a snapshot. */
    volatile Runnable verificationHook = () -> {};

    synchronized List<String> getValues() {
        return List.copyOf(values);
    }

    @Override
    public void applyEntries(List<CommittedEntry<String>> entries) {
        applyHook.run();
        appendValues(entries);
    }

    private synchronized void appendValues(List<CommittedEntry<String>> entries) {
        for (CommittedEntry<String> entry : entries) {
            String value = entry.data().toStringUtf8();
            if (value.equals(FAILING_VALUE)) {
                throw new IllegalStateException(value);
            }
            values.add(value);
            lastEntry = entry;
            if (entry.context() != null) {
                contexts.add(entry.context());
            }
        }
    }

    @Override
    public boolean areMembersUpgraded() {
        return !hasOldMember;
    }

    @Override
    public void onReady() {
        valueCountsAtReadiness.add(getValues().size());
    }

    @Override
    public void onLeaderStart(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeaderStop() {
        leaderTerm = 0;
    }

    @Override
    public synchronized CapturedSnapshot captureSnapshot() {
        List<String> capturedValues = getValues();
        return directory ->
                Files.write(Files.createDirectory(directory.resolve("nested")).resolve("values"), capturedValues);
    }

    @Override
    public synchronized void loadSnapshot(Path directory) throws IOException {
        values.clear();
        values.addAll(Files.readAllLines(directory.resolve("nested/values")));
        loadedSnapshotCount.incrementAndGet();
    }

    /** The time of an entry is its hash code. */
    @Override
    public long decodeEntryTimeMs(ByteString data) {
        return Integer.toUnsignedLong(data.hashCode());
    }

    @Override
    public synchronized long getAppliedTimeMs() {
        return values.isEmpty() ? 0 : decodeEntryTimeMs(ByteString.copyFromUtf8(Iterables.getLast(values)));
    }

    @Override
    public void verifySnapshot(Path directory, List<Path> files) throws IOException {
        verificationHook.run();
        if (verificationError != null) {
            failedVerificationCount.incrementAndGet();
            throw new IOException(verificationError);
        }
    }

    @Override
    public void onFatalError(Throwable cause) {
        fatalError = cause;
    }
}
