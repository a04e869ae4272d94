package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.ApplyToAllQueues;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.Freezes;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingPauses;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.WeeklySchedule;
import io.mergeq.core.model.ZoneOffsets;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays and repeats controls at every scope: one queue, a pattern, a queue of that pattern, and all queues. */
class DelayedControlsTest {
    private static final QueueName PATTERN = new QueueName("release");
    private static final QueueName CHILD = new QueueName("release/1");
    private static final QueueName SIBLING = new QueueName("release/2");
    private static final QueueName TOOLS = new QueueName("tools");
    private static final List<QueueName> QUEUES = List.of(QueueName.DEFAULT, PATTERN, CHILD, SIBLING, TOOLS);
    private static final long TIME_MS = 3_600_000;

    /** @param queue null for all queues */
    private record Request(@Nullable QueueName queue, Control control) {
        Command toCommand(long version) {
            return queue == null
                    ? new ApplyToAllQueues(control, version, List.of())
                    : Command.InQueue.addressCommand(queue, new Command.ApplyControl(control, version));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void delayedOrRepeatedRequestNeverUndoesALaterOne(long seed) {
        Random random = new Random(seed);
        List<Request> delayedRequests = listRequests("ada");
        List<Request> laterRequests = listRequests("bob");
        int acceptedCount = 0;
        for (Request delayed : delayedRequests) {
            ClusterSnapshot start = createRandomState(random);
            long version = start.controls().version();
            for (Request later : laterRequests) {
                QueueStateMachine machine = restoreSnapshot(start);
                if (random.nextBoolean()) {
                    machine.applyCommand(TIME_MS, delayed.toCommand(version));
                }
                Map<String, Object> before = readSettings(machine);
                applyRequest(machine, later);
                Map<String, Object> expected = readSettings(machine);
                machine = restoreSnapshot(machine.createSnapshot());

                Transition transition = machine.applyCommand(TIME_MS, delayed.toCommand(version));

                Map<String, Object> actual = readSettings(machine);
                if (transition.rejection() != null) {
                    assertThat(actual).as("%s after %s", delayed, later).isEqualTo(expected);
                    continue;
                }
                acceptedCount++;
                for (Map.Entry<String, Object> setting : expected.entrySet()) {
                    // A queue that has been removed lands nothing, whatever its pattern or all queues have.
                    if (!setting.getValue().equals(before.get(setting.getKey()))
                            && (actual.containsKey(setting.getKey()) || isSameScope(delayed, later))
                            && before.containsKey(setting.getKey())) {
                        assertThat(actual)
                                .as("%s after %s", delayed, later)
                                .containsEntry(setting.getKey(), setting.getValue());
                    }
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(delayedRequests.size() * laterRequests.size() / 3);
    }

    @Test
    void liftIsStaleAfterAnyLaterWindowOfItsQueueOrPattern() {
        for (QueueName queue : List.of(CHILD, PATTERN)) {
            QueueStateMachine machine = createCluster();
            applyRequest(machine, new Request(CHILD, createWindow("night", "ada")));
            long version = machine.getCluster().getControlVersion();
            applyRequest(machine, new Request(queue, createWindow("incident", "bob")));

            assertStale(machine, new Request(CHILD, new Control.LiftFreeze(false, "ada")), version);
        }
    }

    @Test
    void requestDoesNotReachALaterQueueOfTheSameName() {
        QueueStateMachine machine = createCluster();
        applyRequest(machine, new Request(PATTERN, new Control.PauseLanding("incident", "bob")));
        long version = machine.getCluster().getControlVersion();
        machine.applyCommand(TIME_MS, new Control.RemoveQueue(CHILD, "mergeq", /* onlyIfInherited= */ true));
        machine.applyCommand(TIME_MS, new Control.SetQueue(CHILD, createSettings(CHILD, 1), "mergeq"));

        assertStale(machine, new Request(CHILD, new Control.ResumeLanding("ada")), version);
    }

    @Test
    void requestsForDisjointQueuesAndEqualRequestsShareAVersion() {
        QueueStateMachine machine = createCluster();
        Control pause = new Control.PauseLanding("incident", "ada");

        assertThat(List.of(
                        new Request(TOOLS, new Control.ResumeLanding("bob")),
                        new Request(SIBLING, createWindow("night", "bob")),
                        new Request(CHILD, createWindow("night", "ada")),
                        new Request(PATTERN, pause),
                        new Request(CHILD, pause)))
                .allSatisfy(request -> assertThat(machine.applyCommand(TIME_MS, request.toCommand(0))
                                .rejection())
                        .isNull());
    }

    /** Returns whether {@code later} addresses a queue that {@code delayed} addresses too, or one of its children. */
    private static boolean isSameScope(Request delayed, Request later) {
        return later.queue() != null
                && findSubject(later).value().startsWith(findSubject(delayed).value());
    }

    private static QueueName findSubject(Request request) {
        if (request.control() instanceof Control.SetQueue update) {
            return update.queue();
        }
        return request.control() instanceof Control.RemoveQueue removal ? removal.queue() : request.queue();
    }

    private static List<Request> listRequests(String actor) {
        List<Request> requests = new ArrayList<>(List.of(
                new Request(null, new Control.PauseLanding("all", actor, false, true)),
                new Request(null, new Control.PauseLanding("all", actor, true, true)),
                new Request(null, new Control.ResumeLanding(actor, true)),
                new Request(QueueName.DEFAULT, new Control.SetBudget(actor.charAt(0), actor))));
        for (QueueName queue : QUEUES) {
            Stream.of(
                            new Control.PauseLanding("own", actor),
                            new Control.PauseLanding("own", actor, true),
                            new Control.ResumeLanding(actor),
                            createWindow("night", actor),
                            createWindow("incident", actor),
                            new Control.RemoveFreezeWindow("night", actor),
                            new Control.LiftFreeze(false, actor),
                            new Control.LiftFreeze(true, actor))
                    .forEach(control -> requests.add(new Request(queue, control)));
            requests.add(new Request(
                    QueueName.DEFAULT, new Control.SetQueue(queue, createSettings(queue, actor.charAt(0)), actor)));
            requests.add(new Request(QueueName.DEFAULT, new Control.RemoveQueue(queue, actor)));
        }
        return requests;
    }

    /** Returns each value that a control can write, by its queue and name. An absent value is the empty text. */
    private static Map<String, Object> readSettings(QueueStateMachine machine) {
        Map<String, Object> settings = new TreeMap<>();
        settings.put("budget", machine.getCluster().getLedger().getBudget());
        for (QueueName name : QUEUES) {
            QueueView queue = machine.getCluster().findQueue(name);
            settings.put(name + " exists", queue != null);
            if (queue == null) {
                continue;
            }
            LandingPauses pauses = queue.getControls().pauses();
            settings.put(name + " settings", queue.getSettings());
            settings.put(name + " own pause", Objects.toString(pauses.own(), ""));
            settings.put(name + " pattern pause", Objects.toString(pauses.pattern(), ""));
            settings.put(name + " pause of all", Objects.toString(pauses.allQueues(), ""));
            for (String window : List.of("night", "incident")) {
                Freezes freezes = queue.getControls().freezes();
                settings.put(
                        name + " window " + window,
                        freezes.windows().stream()
                                .filter(stored -> stored.name().equals(window))
                                .toList());
                // The lifts of an own and an inherited window have names that depend on each other.
                settings.put(name + " own lift " + window, listLifts(queue, freezes.hasWindow(window) ? window : ""));
                settings.put(
                        name + " inherited lift " + window, listLifts(queue, queue.getInheritedWindowName(window)));
            }
        }
        return settings;
    }

    private static List<Boolean> listLifts(QueueView queue, String window) {
        return queue.getControls().freezes().lifts().stream()
                .filter(lift -> lift.window().equals(window))
                .map(Freezes.Lift::onlyUrgent)
                .toList();
    }

    private static ClusterSnapshot createRandomState(Random random) {
        QueueStateMachine machine = createCluster();
        List<Request> requests = listRequests("eve");
        for (int count = 0; count < 20; count++) {
            applyRequest(machine, requests.get(random.nextInt(requests.size())));
        }
        return machine.createSnapshot();
    }

    private static QueueStateMachine createCluster() {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
        QUEUES.forEach(
                queue -> machine.applyCommand(TIME_MS, new Control.SetQueue(queue, createSettings(queue, 1), "eve")));
        return machine;
    }

    private static QueueSettings createSettings(QueueName queue, int weight) {
        String branch = queue.equals(PATTERN) ? "release/*" : queue.equals(QueueName.DEFAULT) ? "" : queue.value();
        return new QueueSettings("", branch, weight, 10, 1)
                .withOrigin(false, queue.value().contains("/") ? PATTERN : null);
    }

    private static Control createWindow(String name, String actor) {
        WeeklySchedule daily = new WeeklySchedule(List.of(1, 2, 3, 4, 5, 6, 7), 0, 180);
        return new Control.SetFreezeWindow(
                new FreezeWindow(name, daily, new ZoneOffsets("UTC", "2026a", 0, List.of()), actor, false), actor);
    }

    private static QueueStateMachine restoreSnapshot(ClusterSnapshot snapshot) {
        return QueueStateMachine.restoreSnapshot(snapshot, new InMemoryChangeHistory());
    }

    private static void applyRequest(QueueStateMachine machine, Request request) {
        machine.applyCommand(TIME_MS, request.toCommand(machine.getCluster().getControlVersion()));
    }

    private static void assertStale(QueueStateMachine machine, Request request, long version) {
        assertThat(machine.applyCommand(TIME_MS, request.toCommand(version)).rejection())
                .isNotNull()
                .extracting(Rejection::reason)
                .isEqualTo(Rejection.Reason.STALE_CONTROL);
    }
}
