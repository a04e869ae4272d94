package io.mergeq.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The consumer of a {@link ReplicatedLog}. Calls never overlap, except for {@link #onReady}, {@link #areMembersUpgraded}
 * and {@link #onFatalError}. An exception from any method but {@link #captureSnapshot} is fatal.
 *
 * <p>The state machine must start empty in every process: it receives the latest snapshot, if one exists, and then every
 * later entry.
 */
public interface LogStateMachine<C> {
    /** Applies {@code entries} in order. Their effects must be visible to readers when this returns. */
    void applyEntries(List<CommittedEntry<C>> entries);

    /** This node has applied every entry that was committed before it started. Called once, before it reports itself ready. */
    void onReady();

    /** This node leads in {@code term}, and every entry of earlier terms has been applied. */
    void onLeaderStart(long term);

    /** This node no longer leads. Follows each {@link #onLeaderStart} at most once. */
    void onLeaderStop();

    /** Returns whether the applied entries exclude a release that ignores fences or membership changes. Any thread may call it. */
    boolean areMembersUpgraded();

    /** Returns the time at which the entry {@code data} was proposed. Any thread may call it. */
    long decodeEntryTimeMs(ByteString data);

    /** Returns the time of the last entry that the state includes, or 0. Any thread may call it. */
    long getAppliedTimeMs();

    /**
     * Throws unless the snapshot in {@code directory} is consistent, and its {@code files} match the checksums that they hold
     * themselves. The log computes its checksums from the disk, so those cover no earlier damage. Any thread may call it.
     */
    void verifySnapshot(Path directory, List<Path> files) throws IOException;

    /** Captures the current state. No entry is applied until this returns. */
    CapturedSnapshot captureSnapshot();

    /**
     * Replaces the state with the snapshot in {@code directory}, which is read-only and deleted later. A large local snapshot
     * is verified only after it is loaded, so its files need checksums of their own.
     */
    void loadSnapshot(Path directory) throws IOException;

    /** The node can no longer take part in the cluster, and its process should exit. Called at most once. */
    void onFatalError(Throwable cause);
}
