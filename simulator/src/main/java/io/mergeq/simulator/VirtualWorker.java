package io.mergeq.simulator;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.loop.EventLoop;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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
        for (SimulatedBuild.TimedFailure failure : build.failures()) {
            loop.scheduleTask(failure.delay().toMillis(), () -> reportFailure(spec, failure.test()));
        }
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

    private void reportFailure(BuildSpec spec, FailedTest test) {
        if (activeBuilds.containsKey(spec.id()) && !cancellingBuilds.contains(spec.id())) {
            applyCommand.accept(new Command.ReportFailures(spec.id(), spec.session(), List.of(test)));
        }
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
