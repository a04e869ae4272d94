package io.mergeq.cli;

import com.fasterxml.jackson.databind.util.StdDateFormat;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangePage;
import io.mergeq.api.QueueSummary;
import io.mergeq.cli.client.StatusCommand;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.HostPort;
import io.mergeq.config.YamlSection;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Initializes the libraries of client commands on other cores while the main thread parses the command line. */
final class ClientPreloader {
    private static final String LOOPBACK_URL = "http://" + HostPort.LOOPBACK_HOST;

    private ClientPreloader() {}

    /** Returns the started tasks. A command ignores their results: it repeats the work, and reports any failure. */
    static List<Future<?>> startPreloading() {
        return List.of(
                startDaemon(ClientPreloader::preloadJson),
                // Jackson's initialization waits for this class, which loads the JDK's locale data.
                startDaemon(StdDateFormat::new),
                startDaemon(ClientPreloader::preloadAnnotations),
                startDaemon(ClientPreloader::preloadYaml),
                startDaemon(ClientPreloader::preloadHttp));
    }

    private static Object preloadJson() {
        return ApiJson.MAPPER
                .readerFor(QueueSummary.class)
                .forType(ChangePage.class)
                .forType(ChangeDetail.class);
    }

    /** The JDK generates a proxy class for each annotation type. These classes use the common ones of picocli. */
    private static Object preloadAnnotations() {
        List<Object> annotations = new ArrayList<>();
        for (Class<?> type : List.of(StatusCommand.class, OutputOptions.class)) {
            annotations.add(type.getDeclaredAnnotations());
            for (Field field : type.getDeclaredFields()) {
                annotations.add(field.getDeclaredAnnotations());
            }
        }
        return annotations;
    }

    private static Object preloadYaml() {
        return YamlSection.readText(
                "sample",
                "format: sample\nurls:\n- " + LOOPBACK_URL,
                "sample",
                section -> section.findList("urls", ClientConfig::parseUrl));
    }

    /** The first HTTP URL makes the JDK search every jar for protocol handlers. Nothing connects to it. */
    private static Object preloadHttp() throws IOException {
        URI url = URI.create(LOOPBACK_URL);
        try (Socket socket = new Socket()) {
            return List.of(
                    url.toURL().openConnection(), ProxySelector.getDefault().select(url), socket.getTcpNoDelay());
        }
    }

    private static Future<?> startDaemon(Callable<Object> callable) {
        FutureTask<Object> task = new FutureTask<>(callable);
        Thread thread = new Thread(task, "preloader");
        thread.setDaemon(true);
        thread.start();
        return task;
    }
}
