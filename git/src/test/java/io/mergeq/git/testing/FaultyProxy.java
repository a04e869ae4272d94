package io.mergeq.git.testing;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** A loopback TCP proxy that can slow down requests and responses, or discard responses while its connections stay open. */
public final class FaultyProxy implements AutoCloseable {
    private static final int CHUNK_BYTES = 1_024;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicLong remainingResponseBytes = new AtomicLong(Long.MAX_VALUE);
    private volatile long responseBytesPerSecond = Long.MAX_VALUE;

    private volatile long requestBytesPerSecond = Long.MAX_VALUE;

    public FaultyProxy(int targetPort) throws IOException {
        threads.execute(() -> acceptConnections(targetPort));
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Returns the number of response bytes so far, unless some are discarded. */
    public long countResponseBytes() {
        return Long.MAX_VALUE - remainingResponseBytes.get();
    }

    public int countConnections() {
        return sockets.size() / 2;
    }

    public void discardResponsesAfter(long byteCount) {
        remainingResponseBytes.set(byteCount);
    }

    /** Also shrinks the receive buffer of new connections, so that the rest of a request waits at its sender. */
    public void limitRequestRate(long bytesPerSecond) throws IOException {
        requestBytesPerSecond = bytesPerSecond;
        listener.setReceiveBufferSize(8 * CHUNK_BYTES);
    }

    public void limitResponseRate(long bytesPerSecond) {
        responseBytesPerSecond = bytesPerSecond;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.shutdownNow();
    }

    private void acceptConnections(int targetPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.add(server);
                threads.execute(() -> copyRequests(client, server));
                threads.execute(() -> copyResponses(server, client));
            }
        } catch (IOException expected) {
            // The proxy was closed.
        }
    }

    private void copyRequests(Socket client, Socket server) {
        try (server) {
            byte[] chunk = new byte[CHUNK_BYTES];
            InputStream input = client.getInputStream();
            for (int byteCount = input.read(chunk); byteCount >= 0; byteCount = input.read(chunk)) {
                Thread.sleep(1_000L * byteCount / requestBytesPerSecond);
                server.getOutputStream().write(chunk, 0, byteCount);
            }
        } catch (IOException | InterruptedException expected) {
            // The connection was closed.
        }
    }

    private void copyResponses(Socket server, Socket client) {
        byte[] chunk = new byte[CHUNK_BYTES];
        try {
            InputStream input = server.getInputStream();
            for (int byteCount = input.read(chunk); byteCount >= 0; byteCount = input.read(chunk)) {
                if (remainingResponseBytes.addAndGet(-byteCount) < 0) {
                    return;
                }
                Thread.sleep(1_000L * byteCount / responseBytesPerSecond);
                client.getOutputStream().write(chunk, 0, byteCount);
            }
            client.shutdownOutput();
        } catch (IOException | InterruptedException expected) {
            // The connection was closed.
        }
    }
}
