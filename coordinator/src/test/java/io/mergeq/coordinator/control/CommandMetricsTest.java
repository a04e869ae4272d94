package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CommandMetricsTest {
    @Test
    void timesEachCommandOfAnEntrySeparatelyWithItsObserver() {
        MockClock clock = new MockClock();
        MeterRegistry registry = new SimpleMeterRegistry(SimpleConfig.DEFAULT, clock);
        CommandMetrics metrics = new CommandMetrics();
        metrics.bindTo(registry);
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
        List<Command> commands = List.of(
                new Command.InitializeQueue(1), new Control.SetBudget(2, "admin"), new Control.SetBudget(3, "admin"));

        Consumer<Transition> observer = metrics.timeCommands(commands, transition -> clock.add(Duration.ofMillis(1)));
        for (Command command : commands) {
            clock.add(Duration.ofMillis(2));
            observer.accept(machine.applyCommand(0, command));
        }

        Timer timer = registry.get("mergeq.command")
                .tags("type", "set_budget", "cascade", "false")
                .timer();
        assertThat(timer.count()).isEqualTo(2);
        assertThat(timer.totalTime(TimeUnit.MILLISECONDS)).isEqualTo(6);
    }
}
