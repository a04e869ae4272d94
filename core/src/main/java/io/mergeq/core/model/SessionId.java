package io.mergeq.core.model;

/** The identifier of one worker session. A restarted worker opens a new session. */
public record SessionId(String value) {
    /**
     * Stands for every session from before a recovery or restore. No worker renews it, so it expires after one lease
     * and its margin. Nothing is funded until then, because the builds of those sessions may still run.
     */
    public static final SessionId PREVIOUS_EPOCH = new SessionId("previous-epoch");

    /** Stands for the session of a run on the team's CI, which has none, and therefore no lease. */
    public static final SessionId NONE = new SessionId("");

    /** Sorts after every other id, so that a worker with a free slot is chosen before a job. */
    private static final String JOB_PREFIX = "~";

    /** Returns the id of a session for a CI job. Older ids sort first, so builds prefer jobs that have been launched. */
    public static SessionId forJob(long openedAtMs, String workerName) {
        return new SessionId(JOB_PREFIX + openedAtMs + ":" + workerName);
    }

    public boolean isJobSession() {
        return value.startsWith(JOB_PREFIX);
    }

    /** Returns the {@code workerName} of {@link #forJob}. */
    public String getJobWorkerName() {
        return value.substring(value.indexOf(':') + 1);
    }

    @Override
    public String toString() {
        return value;
    }
}
