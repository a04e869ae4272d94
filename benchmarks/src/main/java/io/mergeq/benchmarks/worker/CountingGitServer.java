package io.mergeq.benchmarks.worker;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the repositories in one directory with the git protocol on the loopback interface, and counts the bytes in both directions. */
public final class CountingGitServer implements Closeable {
    private static final int BACKLOG = 1_024;
    private static final Pattern REQUEST = Pattern.compile("git-(upload-pack|receive-pack) ([^\\x00]+)");

    /** Sees each fetch, listing and push before it is served, and may delay it. */
    public interface RequestHook {
        void observeRequest(Path repository) throws InterruptedException;
    }

    private final Path directory;
    private final RequestHook hook;
    private final ServerSocket listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final LongAdder byteCount = new LongAdder();

    /** {@code directory} is a repository, or holds several. */
    public CountingGitServer(Path directory, RequestHook hook) throws IOException {
        this.directory = directory.toAbsolutePath().normalize();
        this.hook = hook;
        var unused = threads.submit(() -> {
            while (true) {
                Socket connection = listener.accept();
                var unusedResult = threads.submit(() -> serveConnection(connection));
            }
        });
    }

    public String getUrl(Path repository) {
        return "git://127.0.0.1:" + listener.getLocalPort() + repository.toAbsolutePath();
    }

    long getByteCount() {
        return byteCount.sum();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private boolean serveConnection(Socket connection) throws IOException, InterruptedException {
        connection.setTcpNoDelay(true);
        // The format is in gitprotocol-pack(5). Unlike git daemon, this starts one process for a request.
        InputStream input = connection.getInputStream();
        int length = Integer.parseInt(new String(input.readNBytes(4), StandardCharsets.US_ASCII), 16);
        Matcher request = REQUEST.matcher(new String(input.readNBytes(length - 4), StandardCharsets.UTF_8));
        if (!request.lookingAt() || !Path.of(request.group(2)).normalize().startsWith(directory)) {
            connection.close();
            return false;
        }
        hook.observeRequest(Path.of(request.group(2)));
        ProcessBuilder builder = new ProcessBuilder("git", request.group(1), request.group(2))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("GIT_PROTOCOL", "version=2");
        Process daemon = builder.start();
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
