package io.mergeq.git.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.util.List;

/** Finds out whether the remote supports atomic pushes, without which nothing can land. Thread-safe. */
public final class AtomicPushCheck {
    public static final String PROBLEM =
            "does not support atomic pushes, which mergeq requires; set receive.advertiseAtomic to true on the server";

    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Mirror mirror;
    private volatile boolean confirmed;

    public AtomicPushCheck(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns whether the remote refuses atomic pushes. It updates no ref, and does not ask again after a success. */
    public boolean isRefused() throws GitException {
        if (confirmed) {
            return false;
        }
        GitResult push = mirror.pushRefs(List.of("--atomic", "--dry-run", ":refs/mergeq/atomic-check"), TIMEOUT);
        confirmed = push.exitStatus() == 0;
        return push.errorOutput().contains("does not support --atomic");
    }

    public void requireSupport() throws GitException {
        if (isRefused()) {
            throw new GitException("the remote " + PROBLEM);
        }
    }
}
