package io.mergeq.coordinator.control;

import io.mergeq.api.TimeText;
import io.mergeq.api.mapping.FreezeMapper;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.ZoneOffsets;
import io.mergeq.core.state.ClusterView;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/** Brings the stored offsets of freeze windows up to the time zone data of this JDK, because governments change their rules. */
final class FreezeZoneUpdates {
    private FreezeZoneUpdates() {}

    /** Each command is rejected if an operator changes its window first. */
    static List<Command> listCommands(ClusterView cluster) {
        return cluster.getQueues().stream()
                .flatMap(queue -> queue.getControls().freezes().windows().stream()
                        .flatMap(FreezeZoneUpdates::streamUpdate)
                        .map(control -> Command.InQueue.addressCommand(
                                queue.getName(), new Command.ApplyControl(control, cluster.getControlVersion()))))
                .toList();
    }

    /** A leader with older data leaves the window as it is. */
    private static Stream<Control> streamUpdate(FreezeWindow window) {
        ZoneOffsets stored = window.zone();
        if (!TimeText.isZone(stored.id())) {
            return Stream.empty();
        }
        ZoneOffsets local = FreezeMapper.readOffsets(ZoneId.of(stored.id()));
        return local.dataVersion().compareTo(stored.dataVersion()) > 0
                        && !local.transitions().equals(stored.transitions())
                ? Stream.of(new Control.SetFreezeWindow(window.withZone(local), LandingPause.SCHEDULE_ACTOR))
                : Stream.empty();
    }
}
