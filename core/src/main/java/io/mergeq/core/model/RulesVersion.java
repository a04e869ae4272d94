package io.mergeq.core.model;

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

    /** The rules of release 0.6. */
    public static final int V5 = 5;

    /** The rules of release 0.7. */
    public static final int V6 = 6;

    /** The earliest version under which this release proposes commands. It only replays the earlier ones. */
    public static final int MIN_WRITABLE = V4;

    public static final int LATEST = V6;

    private RulesVersion() {}
}
