package io.mergeq.simulator;

import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.loop.EventLoop;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the build model on the virtual clock, and reports each build once. */
final class VirtualWorker {
    private final EventLoop loop;
    private final Function<BuildId, SimulatedBuild> computeBuild;
    private final Consumer<Command> applyCommand;
    private final Map<BuildId, SimulatedBuild> activeBuilds = new HashMap<>();
    private final Set<BuildId> cancellingBuilds = new HashSet<>();

    VirtualWorker(EventLoop loop, Function<BuildId, SimulatedBuild> computeBuild, Consumer<Command> applyCommand) {
        this.loop = loop;
        this.computeBuild = computeBuild;
        this.applyCommand = applyCommand;
    }

    void startBuild(BuildSpec spec) {
        SimulatedBuild build = computeBuild.apply(spec.id());
        activeBuilds.put(spec.id(), build);
        // A minimum of 1 ms makes the clock advance, so that the stall timeout ends an endless sequence of builds.
        scheduleReport(spec, Math.max(1, build.duration().toMillis()));
    }

    void cancelBuild(BuildSpec spec) {
        cancellingBuilds.add(spec.id());
        scheduleReport(
                spec,
                Objects.requireNonNull(activeBuilds.get(spec.id()))
                        .cancelDelay()
                        .toMillis());
    }

    private void scheduleReport(BuildSpec spec, long delayMs) {
        loop.scheduleTask(delayMs, () -> reportBuild(spec));
    }

    private void reportBuild(BuildSpec spec) {
        SimulatedBuild build = activeBuilds.remove(spec.id());
        if (build != null) {
            BuildReport report =
                    cancellingBuilds.remove(spec.id()) ? BuildReport.of(BuildResult.CANCELLED) : build.report();
            applyCommand.accept(new Command.FinishBuild(spec.id(), spec.session(), report));
        }
    }
}
