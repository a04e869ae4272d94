package io.mergeq.cli;

import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangePage;
import io.mergeq.api.QueueSummary;
import java.net.URI;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Initializes the JSON and HTTP libraries on other cores while the main thread parses the command line. */
final class ClientPreloader {
    private ClientPreloader() {}

    static void startPreloading() {
        startDaemon(() -> ApiJson.MAPPER
                .readerFor(QueueSummary.class)
                .forType(ChangePage.class)
                .forType(ChangeDetail.class));
        // The first HTTP URL makes the JDK search every jar for protocol handlers. Nothing connects to it.
        startDaemon(() -> URI.create("http://localhost").toURL());
    }

    /** Ignores the result of {@code task}. The main thread repeats the work, and reports any failure. */
    private static void startDaemon(Callable<Object> task) {
        Thread thread = new Thread(new FutureTask<>(task), "preloader");
        thread.setDaemon(true);
        thread.start();
    }
}
