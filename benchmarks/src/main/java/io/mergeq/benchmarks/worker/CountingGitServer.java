package io.mergeq.benchmarks.worker;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/** Serves one repository through {@code git daemon} on the loopback interface, and counts the bytes in both directions. */
final class CountingGitServer implements Closeable {
    private static final int BACKLOG = 256;

    private final Path repository;
    private final ServerSocket listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final LongAdder byteCount = new LongAdder();

    CountingGitServer(Path repository) throws IOException {
        this.repository = repository;
        var unused = threads.submit(() -> {
            while (true) {
                Socket connection = listener.accept();
                var unusedResult = threads.submit(() -> serveConnection(connection));
            }
        });
    }

    String getUrl() {
        return "git://localhost:" + listener.getLocalPort() + repository;
    }

    long getByteCount() {
        return byteCount.sum();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private boolean serveConnection(Socket connection) throws IOException {
        connection.setTcpNoDelay(true);
        Process daemon = new ProcessBuilder("git", "daemon", "--inetd", "--export-all", repository.toString()).start();
        var unused = threads.submit(() -> copyStream(connection.getInputStream(), daemon.getOutputStream()));
        return copyStream(daemon.getInputStream(), connection.getOutputStream());
    }

    private boolean copyStream(InputStream source, OutputStream destination) throws IOException {
        try (destination) {
            byte[] buffer = new byte[1 << 16];
            for (int count = source.read(buffer); count >= 0; count = source.read(buffer)) {
                byteCount.add(count);
                destination.write(buffer, 0, count);
                destination.flush();
            }
        }
        return true;
    }
}
