package io.mergeq.coordinator.targets;

import io.mergeq.git.targets.CommandScheduler;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.ToIntFunction;

/** The runs of the target commands of one coordinator's queues. */
public record TargetCommandMetrics(CommandScheduler scheduler) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("mergeq.target.command.slots", () -> scheduler.getLoad().slotCount())
                .description("Target commands that this coordinator runs at once, if its memory suffices")
                .register(registry);
        addStateGauge(registry, "waiting", CommandScheduler.Load::waitingCount);
        addStateGauge(registry, "running", CommandScheduler.Load::localCount);
        addStateGauge(registry, "offloaded", CommandScheduler.Load::remoteCount);
        FunctionCounter.builder("mergeq.target.command.starts", scheduler, each ->
                        (double) each.getLoad().startCount())
                .description("Target commands that this coordinator has started or offloaded")
                .register(registry);
    }

    private void addStateGauge(MeterRegistry registry, String state, ToIntFunction<CommandScheduler.Load> reader) {
        Gauge.builder("mergeq.target.commands", () -> reader.applyAsInt(scheduler.getLoad()))
                .description("Unfinished runs of target commands")
                .tag("state", state)
                .register(registry);
    }
}
