package io.mergeq.planner.grouping;

/**
 * Keeps builds small enough for the timeout. A group that times out with more work or members than any recent pass is
 * taken for too large, and halves the limit, which then recovers slowly. Any other timeout is evidence of a defect.
 */
final class GroupSizeLimit {
    // In build durations: for how long a pass shows that its size fits, and the time in which a limit doubles.
    private static final double PASS_RETENTION = 16;
    private static final double DOUBLING_TIME = 32;

    /** After this many oversized groups in a row, without the pass of any group, groups do not fit at all. */
    private static final int MAX_TIMEOUT_COUNT = 3;

    private static final double TOLERANCE = 1e-6;

    private final ChangeModel model;
    private final Dimension work = new Dimension();
    private final Dimension members = new Dimension();
    private int timeoutCount;

    /** One measure of a build's size, which is 1 for a single change. */
    private final class Dimension {
        private double passedSize = 1;
        private long passedAtMs;
        private double limit = Double.POSITIVE_INFINITY;
        private long limitedAtMs;

        double getPassedSize() {
            return model.getElapsed(passedAtMs) < PASS_RETENTION ? passedSize : 1;
        }

        boolean allowsSize(double size) {
            return size <= limit + TOLERANCE
                    || size <= limit * Math.pow(2, model.getElapsed(limitedAtMs) / DOUBLING_TIME);
        }

        void observePass(double size) {
            if (size >= getPassedSize()) {
                passedSize = size;
                passedAtMs = model.nowMs;
                limit = Math.max(limit, size);
            }
        }

        boolean observeTimeout(double size) {
            if (size <= getPassedSize() + TOLERANCE) {
                return false;
            }
            limit = Math.max(getPassedSize(), size / 2);
            limitedAtMs = model.nowMs;
            return true;
        }
    }

    GroupSizeLimit(ChangeModel model) {
        this.model = model;
    }

    boolean allowsBuild(int memberCount, double buildWork) {
        return work.allowsSize(buildWork) && members.allowsSize(memberCount);
    }

    boolean excludesGroups() {
        return timeoutCount >= MAX_TIMEOUT_COUNT && !allowsBuild(2, 2);
    }

    void observePass(ModeledBuild build) {
        work.observePass(build.work);
        members.observePass(build.members.size());
        timeoutCount = build.members.size() > 1 ? 0 : timeoutCount;
    }

    /** Returns whether its size explains the timeout of {@code build}. */
    boolean observeTimeout(ModeledBuild build) {
        boolean isOversized = build.members.size() > 1
                && (work.observeTimeout(build.work) || members.observeTimeout(build.members.size()));
        timeoutCount += isOversized ? 1 : 0;
        return isOversized;
    }
}
