package io.mergeq.worker;

import io.mergeq.core.model.SessionId;
import io.mergeq.loop.EventLoop;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Everything outside a {@link Worker} that it uses, so that it runs in a process or in a simulation. */
public record WorkerEnvironment(
        EventLoop loop,
        RandomGenerator random,
        CoordinatorTransport transport,
        BuildExecutor executor,
        ActivityRecorder recorder,
        Supplier<SessionId> sessionIds) {}
