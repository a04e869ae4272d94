package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a change is in its state, and what is expected of it.
 *
 * @param change its lists of dependencies and assumptions have at most {@link #MAX_LIST_LENGTH} elements, and its builds
 *     include its failed groups
 * @param timeMs the time of this explanation
 * @param waitReason absent once the change is final
 * @param summary the wait reason or the verdict, as text
 * @param nextStep absent from releases up to 0.5, like {@code history} and {@code buildNotes}
 * @param notice present after mergeq has cleared the urgency of the pending change
 * @param warning present while failed builds or its parent make the change more likely to fail than to land
 * @param landProbability absent for a final or held change, during an outage, and while the planner is busy
 * @param estimate absent for a final change, while the wait has no predictable end, and until a build duration is known
 * @param releaseAtMs the estimated end of the hold of a suspect
 * @param blockingChain the dependency that is expected to resolve last, then the last one of that dependency, and so on
 * @param graph the blocking chain, the nearest other dependencies and the change itself, in queue order
 * @param stackedChanges the nearest {@link #MAX_LIST_LENGTH} pending changes that fail unless this one lands
 * @param history its latest holds, releases and urgencies, oldest first, for as long as the event log retains them
 */
public record ChangeExplanation(
        ChangeDetail change,
        long timeMs,
        @Nullable WaitReason waitReason,
        String summary,
        @Nullable NextStep nextStep,
        @Nullable String notice,
        @Nullable String warning,
        @Nullable Double landProbability,
        @Nullable Estimate estimate,
        @Nullable Long releaseAtMs,
        List<Blocker> blockingChain,
        List<Node> graph,
        List<String> stackedChanges,
        @Nullable List<HistoryEntry> history,
        @Nullable List<BuildNote> buildNotes) {
    public static final int MAX_LIST_LENGTH = 100;

    /** What a pending change waits for. */
    public enum WaitReason {
        HELD,
        PAUSED,
        REMOTE_ERROR,
        OUTAGE,
        LANDING,
        DEPENDENCIES,
        BUILDING,
        NO_CAPACITY,
        BUDGET,
        PLANNING
    }

    /**
     * When the change lands if it does: the median, and the 10th and 90th percentiles.
     *
     * @param truncated whether only the nearest dependencies were considered, so that the change may land later
     */
    public record Estimate(long landAtMs, long earliestAtMs, long latestAtMs, boolean truncated) {}

    public record HistoryEntry(long timeMs, String text) {}

    /** Says how to read the results of {@code builds}. */
    public record BuildNote(List<String> builds, String text) {}

    /** A member of the blocking chain, with up to 5 of the targets that it shares with the change that it blocks. */
    public record Blocker(Node change, List<String> sharedTargets) {}

    /**
     * A pending change.
     *
     * @param passed whether a passed build lands it if that build's assumptions hold
     * @param building whether a build that can land it is running
     * @param resolveAtMs the estimated time of its verdict, absent unless that is in the future
     * @param dependencies those of its dependencies that are in the graph
     */
    public record Node(
            String id,
            String title,
            String author,
            double landProbability,
            boolean passed,
            boolean building,
            @Nullable Long resolveAtMs,
            List<String> dependencies) {}
}
