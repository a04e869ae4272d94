package io.mergeq.worker.command;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.Sandbox;
import java.util.concurrent.Executor;

/**
 * What only the builds of one repository use.
 *
 * @param url the remote of {@code mirror}, with its credential
 * @param fetchThreads are not shared, so that a remote that hangs delays no other repository
 */
record WorkerRepository(
        String url,
        Mirror mirror,
        PrimaryRepository primary,
        Sandbox sandbox,
        Executor fetchThreads,
        RemoteCheck remoteCheck) {
    /** Must pass before each fetch. */
    interface RemoteCheck {
        void checkRemote() throws GitException;
    }
}
