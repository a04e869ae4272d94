package io.mergeq.replication.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;

/** Forwards loopback connections, and can stall them as a paused process does, or reset them. */
final class TcpProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Supplier<Integer> targetPort;
    private boolean paused;
    private volatile long delayMs;
    private volatile int maxBytesPerMs = Integer.MAX_VALUE;

    /** {@code targetPort} supplies null while the target is down. */
    TcpProxy(Supplier<Integer> targetPort) throws IOException {
        this.targetPort = targetPort;
        executor.execute(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    synchronized void setPaused(boolean paused) {
        this.paused = paused;
        notifyAll();
    }

    void setDelayMs(long delayMs) {
        this.delayMs = delayMs;
    }

    void setMaxBytesPerMs(int maxBytesPerMs) {
        this.maxBytesPerMs = maxBytesPerMs;
    }

    void resetConnections() {
        sockets.forEach(this::closeSocket);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        resetConnections();
        executor.shutdownNow();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            Socket client = null;
            try {
                client = listener.accept();
                connectTarget(client);
            } catch (IOException e) {
                IOUtils.closeQuietly(client);
            }
        }
    }

    private void connectTarget(Socket client) throws IOException {
        Integer port = targetPort.get();
        if (port == null) {
            throw new IOException("the target is down");
        }
        Socket target = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.addAll(List.of(client, target));
        executor.execute(() -> copyBytes(client, target));
        executor.execute(() -> copyBytes(target, client));
    }

    private void copyBytes(Socket source, Socket destination) {
        byte[] buffer = new byte[1 << 16];
        try {
            destination.setTcpNoDelay(true);
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                waitWhilePaused();
                TimeUnit.MILLISECONDS.sleep(delayMs + count / maxBytesPerMs);
                destination.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException | InterruptedException expected) {
            // The connection or the proxy was closed.
        } finally {
            closeSocket(source);
            closeSocket(destination);
        }
    }

    private synchronized void waitWhilePaused() throws InterruptedException {
        while (paused) {
            wait();
        }
    }

    private void closeSocket(Socket socket) {
        sockets.remove(socket);
        IOUtils.closeQuietly(socket);
    }
}
