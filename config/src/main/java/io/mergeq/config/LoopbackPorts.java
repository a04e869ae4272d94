package io.mergeq.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.stream.IntStream;

/** Finds unused TCP ports on the loopback interface. */
public final class LoopbackPorts {
    // Below every common ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
    private static final int MIN_PORT = getPortVariable("MERGEQ_MIN_FREE_PORT", 10_000);
    private static final int MAX_PORT = getPortVariable("MERGEQ_MAX_FREE_PORT", 16_000);
    private static final int MAX_ATTEMPTS = 100;

    private LoopbackPorts() {}

    /** Returns the first of {@code portCount} consecutive free ports. For a minute, no later call in any process returns them again. */
    public static int findFreeRange(int portCount) {
        return new SecureRandom()
                .ints(MAX_ATTEMPTS, MIN_PORT, MAX_PORT - portCount)
                .filter(first -> IntStream.range(first, first + portCount)
                        .allMatch(port -> canBind(port, /* reuseAddress= */ false)))
                .filter(first -> IntStream.range(first, first + portCount).allMatch(LoopbackPorts::tryReservePort))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("found no %d consecutive free ports between %d and %d"
                        .formatted(portCount, MIN_PORT, MAX_PORT)));
    }

    /** Returns whether a server can listen on {@code port}. */
    public static boolean isFree(int port) {
        return canBind(port, /* reuseAddress= */ true);
    }

    /** The test pool gives concurrent clusters separate ranges, because the port of a stopped node looks free. */
    private static int getPortVariable(String name, int defaultPort) {
        String value = System.getenv(name);
        return value == null ? defaultPort : Integer.parseInt(value);
    }

    private static boolean canBind(int port, boolean reuseAddress) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(reuseAddress);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Leaves a connection of {@code port} in TIME_WAIT. Only a socket with SO_REUSEADDR, which servers set, can then bind it. */
    private static boolean tryReservePort(int port) {
        try (ServerSocket server = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket()) {
            client.connect(server.getLocalSocketAddress());
            server.accept().close();
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
