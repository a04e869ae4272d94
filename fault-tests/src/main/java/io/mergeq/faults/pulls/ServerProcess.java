package io.mergeq.faults.pulls;

import io.mergeq.cli.cluster.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A server that runs in the foreground, listens on {@code port} and ends with this JVM at the latest. */
final class ServerProcess implements Closeable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final ProcessBuilder builder;
    private final Path logFile;
    private final int port;
    private final Thread shutdownHook = new Thread(this::stopProcess);
    private volatile @Nullable Process process;

    ServerProcess(Path logFile, int port, String... command) throws IOException {
        this.builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        this.logFile = logFile;
        this.port = port;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        startProcess();
    }

    void restartProcess(Duration outage) throws IOException, InterruptedException {
        stopProcess();
        Thread.sleep(outage.toMillis());
        startProcess();
    }

    /** Ends the server with SIGKILL, and starts it again after {@code outage}. Its children continue, as after a crash. */
    void killProcess(Duration outage) throws IOException, InterruptedException {
        Objects.requireNonNull(process).destroyForcibly().onExit().join();
        Thread.sleep(outage.toMillis());
        startProcess();
    }

    void runWhileStopped(Runnable action) throws IOException {
        stopProcess();
        try {
            action.run();
        } finally {
            startProcess();
        }
    }

    @Override
    public void close() {
        stopProcess();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void startProcess() throws IOException {
        Process started = builder.start();
        process = started;
        Polling.requireCondition(
                "a server on port " + port, () -> !started.isAlive() || acceptsConnections(), START_TIMEOUT);
        if (!started.isAlive()) {
            throw new IOException(builder.command() + " exited: " + Files.readString(logFile));
        }
    }

    private boolean acceptsConnections() {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }

    private void stopProcess() {
        Process running = process;
        if (running != null) {
            running.destroy();
            // A server can hang in its graceful shutdown.
            running.onExit().completeOnTimeout(running, 30, TimeUnit.SECONDS).join();
            running.destroyForcibly();
            running.onExit().join();
        }
    }
}
