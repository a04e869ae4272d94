package io.mergeq.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.stream.IntStream;

/** Finds unused TCP ports on the loopback interface. */
public final class LoopbackPorts {
    // Below every common ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 16_000;
    private static final int MAX_ATTEMPTS = 100;
    private static final int PARTITION_COUNT = 12;

    private LoopbackPorts() {}

    /**
     * Returns the first of {@code portCount} consecutive ports that are free now. The ports are not reserved, so
     * concurrent JVMs can set the system property {@code mergeq.port.partition} to draw from disjoint ranges.
     */
    public static int findFreeRange(int portCount) {
        Integer partition = Integer.getInteger("mergeq.port.partition");
        int rangeSize = (MAX_PORT - MIN_PORT) / (partition == null ? 1 : PARTITION_COUNT);
        int minPort = MIN_PORT + (partition == null ? 0 : Math.floorMod(partition, PARTITION_COUNT) * rangeSize);
        int maxPort = minPort + rangeSize;
        return new SecureRandom()
                .ints(MAX_ATTEMPTS, minPort, maxPort - portCount)
                .filter(first -> IntStream.range(first, first + portCount).allMatch(LoopbackPorts::isFree))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        "found no %d consecutive free ports between %d and %d".formatted(portCount, minPort, maxPort)));
    }

    public static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
