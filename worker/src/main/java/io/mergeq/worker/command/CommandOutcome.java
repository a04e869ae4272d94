package io.mergeq.worker.command;

/**
 * How a build's command ended.
 *
 * @param exitStatus meaningful only if {@code cause} is {@code EXITED}
 */
record CommandOutcome(Cause cause, int exitStatus) {
    enum Cause {
        EXITED,
        TIMED_OUT,
        CANCELLED,
        LEASE_ENDED
    }

    static CommandOutcome of(Cause cause) {
        return new CommandOutcome(cause, -1);
    }

    static CommandOutcome parseLine(String line) {
        String[] fields = line.split(" ", 2);
        return new CommandOutcome(Cause.valueOf(fields[0]), Integer.parseInt(fields[1]));
    }

    String formatLine() {
        return cause + " " + exitStatus;
    }
}
