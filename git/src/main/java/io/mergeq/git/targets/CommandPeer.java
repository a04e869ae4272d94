package io.mergeq.git.targets;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;

/** Another coordinator, which can run target commands for this one. Thread-safe. */
public interface CommandPeer {
    /**
     * One run. The peer has a mirror of its own, but only the sender has the trial merge.
     *
     * @param command the peer runs only its own configured command, and refuses if that differs
     * @param baseCommit a commit of the mainline, which the peer fetches
     * @param pack the objects of {@code tree} that {@code baseCommit} lacks, in git's pack format
     */
    record Request(String queue, String command, String baseCommit, String tree, ByteString pack) {}

    String getId();

    /** Returns the output of a successful run. It blocks for at most {@code timeout}. */
    String runCommand(Request request, Duration timeout) throws IOException, InterruptedException;
}
