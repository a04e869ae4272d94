package io.mergeq.coordinator.control;

import com.google.common.base.CaseFormat;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The time that each type of command takes on the state thread, with its history and its messages to workers. */
final class CommandMetrics implements MeterBinder {
    /** A command with more events is a cascade, whose time follows the builds that it cancels and the changes that it lands. */
    static final int MAX_ORDINARY_EVENT_COUNT = 10;

    private record TimerKey(Class<?> commandType, boolean cascade) {}

    private final Map<TimerKey, Timer> timers = new HashMap<>();
    private volatile @Nullable MeterRegistry boundRegistry;

    @Override
    public void bindTo(MeterRegistry registry) {
        boundRegistry = registry;
    }

    /** Wraps the {@code observer} of the transitions of {@code commands}. The first command's time starts with this call. */
    Consumer<Transition> timeCommands(List<Command> commands, Consumer<Transition> observer) {
        MeterRegistry registry = boundRegistry;
        if (registry == null) {
            return observer;
        }
        Iterator<Command> remainingCommands = commands.iterator();
        return new Consumer<>() {
            private Timer.Sample sample = Timer.start(registry);

            @Override
            public void accept(Transition transition) {
                observer.accept(transition);
                TimerKey key = new TimerKey(
                        Command.InQueue.removeAddress(remainingCommands.next()).getClass(),
                        transition.events().size() > MAX_ORDINARY_EVENT_COUNT);
                sample.stop(timers.computeIfAbsent(key, unused -> createTimer(registry, key)));
                sample = Timer.start(registry);
            }
        };
    }

    private static Timer createTimer(MeterRegistry registry, TimerKey key) {
        return Timer.builder("mergeq.command")
                .description("Time that a committed command takes on the state thread")
                .tag(
                        "type",
                        CaseFormat.UPPER_CAMEL.to(
                                CaseFormat.LOWER_UNDERSCORE, key.commandType().getSimpleName()))
                .tag("cascade", Boolean.toString(key.cascade()))
                .serviceLevelObjectives(Stream.of(100, 500, 2_000, 10_000, 100_000)
                        .map(micros -> Duration.of(micros, ChronoUnit.MICROS))
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
