package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.GroupRules;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;

/**
 * Measures how much longer a group takes than a single build, with a few probes beside the builds of the other policy. Finding that out
 * by forming groups would waste every slot for two build durations, if they do not pay.
 */
final class GroupTrial {
    private static final int MAX_MEMBER_COUNT = 5;
    private static final int PROBE_COUNT = 3;
    /** The fastest of several probes decides, and its members may share targets, so it underestimates the share. */
    private static final double SAFETY_FACTOR = 0.72;

    private static final int MAX_EXAMINED_COUNT = 16;

    private final QueueView queue;
    private final OverloadMonitor load;
    private final double maxWorkShare;
    private int slowProbeCount;
    /** No change is a member twice, because it may have failed the earlier probe. */
    private long lastSequence = -1;

    GroupTrial(QueueView queue, OverloadMonitor load, double maxWorkShare) {
        this.maxWorkShare = maxWorkShare;
        this.queue = queue;
        this.load = load;
    }

    void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.BuildFinished finished
                    && finished.build().members().size() > 1
                    && load.isTrialUseful()) {
                observeProbe(finished, transition.timeMs());
            }
        }
    }

    /** A probe that has not passed still gives a lower bound on its duration. */
    private void observeProbe(QueueEvent.BuildFinished finished, long nowMs) {
        int memberCount = finished.build().members().size();
        GroupDurations durations = new GroupDurations(load.getTimeScaleMs());
        durations.learnDuration(
                memberCount, memberCount, (double) (nowMs - finished.build().fundedAtMs()));
        if (durations.getWorkShare() > SAFETY_FACTOR * maxWorkShare) {
            if (++slowProbeCount == PROBE_COUNT) {
                slowProbeCount = 0;
                load.suspendGroups(nowMs);
            }
        } else if (finished.report().result() == BuildResult.PASSED) {
            slowProbeCount = 0;
            load.endTrial(durations);
        }
    }

    /** Returns the command for one further probe, or none. Its members are the latest changes, which do not land before it ends. */
    List<Command> proposeProbe() {
        long runningCount = queue.getGroups().getGroups().stream()
                .filter(group -> group.getRecord().state() == BuildState.RUNNING)
                .count();
        if (runningCount >= PROBE_COUNT) {
            return List.of();
        }
        int maxMemberCount = Math.min(MAX_MEMBER_COUNT, GroupRules.getMaxGroupSize(queue));
        List<PendingChange> members = queue.getPendingChanges().stream()
                .skip(Math.max(0, queue.getPendingChanges().size() - MAX_EXAMINED_COUNT))
                .filter(change -> GroupRules.isGroupable(change)
                        && change.getPendingParent() == null
                        && change.getSequence() > lastSequence)
                .limit(maxMemberCount)
                .toList();
        if (members.size() < maxMemberCount) {
            return List.of();
        }
        members.forEach(member -> lastSequence = Math.max(lastSequence, member.getSequence()));
        List<ChangeId> ids = members.stream().map(PendingChange::getId).toList();
        return List.of(new Command.FundGroup(ids, BuildKind.PROBE, List.of(), List.of()));
    }
}
