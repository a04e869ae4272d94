package io.mergeq.faults;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/** Forwards the loopback connections that one node opens to another, under the conditions of their two links. */
final class LinkProxy implements Closeable {
    private static final int BUFFER_BYTES = 1 << 18;

    private final ServerSocket listener;
    private final int targetPort;
    private final Link requestLink;
    private final Link responseLink;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

    LinkProxy(int listenPort, int targetPort, Link requestLink, Link responseLink) throws IOException {
        this.listener = new ServerSocket(listenPort, 0, InetAddress.getLoopbackAddress());
        this.targetPort = targetPort;
        this.requestLink = requestLink;
        this.responseLink = responseLink;
        executor.execute(this::acceptConnections);
    }

    boolean usesLink(Link link) {
        return link.equals(requestLink) || link.equals(responseLink);
    }

    void resetConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        resetConnections();
        executor.shutdownNow();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket client = listener.accept();
                executor.execute(() -> forwardConnection(client));
            } catch (IOException | RejectedExecutionException expected) {
                // The proxy is closing.
            }
        }
    }

    private void forwardConnection(Socket client) {
        try (client;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            executor.execute(() -> copyBytes(target, client, responseLink));
            copyBytes(client, target, requestLink);
        } catch (IOException | RejectedExecutionException expected) {
            // The target is down, or the proxy is closing.
        }
    }

    private void copyBytes(Socket source, Socket destination, Link link) {
        sockets.add(source);
        byte[] buffer = new byte[BUFFER_BYTES];
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            int byteCount = 0;
            while (byteCount >= 0) {
                destination.getOutputStream().write(buffer, 0, byteCount);
                byteCount = source.getInputStream().read(buffer);
                link.awaitDelivery();
            }
        } catch (IOException | InterruptedException expected) {
            // The connection or the proxy was closed.
        } finally {
            sockets.remove(source);
        }
    }
}
