package io.mergeq.verification.log;

import io.mergeq.api.events.LogEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Dispatches events by type. Each type must be handled or ignored by name, so a new one fails every test of a checker. */
public final class EventHandlers {
    /** The types that do not change the state of a change or a build. */
    private static final List<Class<? extends LogEvent>> INFORMATIONAL_TYPES = List.of(
            LogEvent.UrgencyChanged.class,
            LogEvent.ConfirmationRequired.class,
            LogEvent.ChangesConfirmed.class,
            LogEvent.LandingPaused.class,
            LogEvent.LandingResumed.class,
            LogEvent.FreezeWindowSet.class,
            LogEvent.FreezeWindowRemoved.class,
            LogEvent.FreezeLifted.class,
            LogEvent.RollbackDecided.class,
            LogEvent.TestQuarantined.class,
            LogEvent.TestQuarantineEnded.class,
            LogEvent.WorkerDrainChanged.class,
            LogEvent.QueueSet.class,
            LogEvent.QueueRemoved.class,
            LogEvent.SessionSuspicionChanged.class,
            LogEvent.MainlineBroken.class,
            LogEvent.MainlineVerified.class,
            LogEvent.FailureDeferred.class,
            LogEvent.FailureConfirmed.class,
            LogEvent.WorkerQuarantined.class,
            LogEvent.WorkerReinstated.class,
            LogEvent.OutageBegan.class,
            LogEvent.OutageEnded.class,
            LogEvent.Unknown.class);

    private final Map<Class<?>, Consumer<LogEvent>> handlersByType = new HashMap<>();

    public <E extends LogEvent> EventHandlers addHandler(Class<E> type, Consumer<E> handler) {
        handlersByType.put(type, event -> handler.accept(type.cast(event)));
        return this;
    }

    /** Returns the dispatcher, or throws if a type has no handler and is neither informational nor in {@code ignoredTypes}. */
    public Consumer<LogEvent> buildDispatcher(Class<?>... ignoredTypes) {
        Set<Class<?>> unhandledTypes = new HashSet<>(List.of(LogEvent.class.getPermittedSubclasses()));
        unhandledTypes.removeAll(handlersByType.keySet());
        unhandledTypes.removeAll(INFORMATIONAL_TYPES);
        unhandledTypes.removeAll(List.of(ignoredTypes));
        if (!unhandledTypes.isEmpty()) {
            throw new IllegalStateException("these event types are neither handled nor ignored: " + unhandledTypes);
        }
        return event ->
                handlersByType.getOrDefault(event.getClass(), unused -> {}).accept(event);
    }
}
