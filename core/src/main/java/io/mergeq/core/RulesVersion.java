package io.mergeq.core;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the state machine's rules. The log stores commands, so a released version's results never change. The
 * version is replicated state, which the leader raises once every coordinator supports the next one.
 */
public final class RulesVersion {
    /** The rules of releases 0.1 and 0.2. */
    public static final int V1 = 1;

    /** The rules of release 0.3. */
    public static final int V2 = 2;

    /** The rules of release 0.4. */
    public static final int V3 = 3;

    /** The rules of release 0.5. */
    public static final int V4 = 4;

    public static final int LATEST = V4;

    private RulesVersion() {}

    /** Returns why a queue at {@code rulesVersion} refuses {@code command}, or null if that version supports it. */
    public static @Nullable Rejection findRejection(Command command, int rulesVersion) {
        return command.getMinRulesVersion() <= rulesVersion
                ? null
                : new Rejection(
                        Rejection.Reason.INVALID_ARGUMENT,
                        "the request needs rules_version " + command.getMinRulesVersion() + ", but the cluster is at "
                                + rulesVersion + " until every coordinator is upgraded and running");
    }
}
