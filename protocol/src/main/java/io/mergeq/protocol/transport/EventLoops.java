package io.mergeq.protocol.transport;

/** Sizes gRPC's shared event loop group, whose default is two threads per core. */
public final class EventLoops {
    private static final String THREAD_COUNT_PROPERTY = "io.grpc.netty.shaded.io.netty.eventLoopThreads";
    private static final int MAX_THREAD_COUNT = 4;

    private EventLoops() {}

    /** Takes effect only if called before the process builds its first channel or server. */
    public static void limitThreadCount() {
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        System.getProperties().putIfAbsent(THREAD_COUNT_PROPERTY, Integer.toString(threadCount));
    }
}
