package io.mergeq.coordinator.http;

import io.javalin.compression.CompressionStrategy;
import io.javalin.compression.Gzip;
import io.javalin.config.JavalinConfig;
import io.javalin.http.HttpResponseException;
import io.mergeq.api.ApiLimits;
import io.mergeq.config.CoordinatorConfig;
import java.util.zip.Deflater;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** The connector, threads and error handlers of Javalin and Jetty. */
final class ServerSettings {
    /** Threads beyond the limits on writes and on blocking reads, for anonymous requests, refusals and health probes. */
    private static final int SPARE_THREAD_COUNT = 192;

    private static final int ACCEPT_QUEUE_SIZE = 1_024;

    /** Fits a percent-encoded target and author of the greatest length, and a cursor. */
    private static final int MAX_REQUEST_HEADER_BYTES = 64 << 10;

    private ServerSettings() {}

    static void configureServer(JavalinConfig settings, CoordinatorConfig config) {
        settings.startup.showJavalinBanner = false;
        settings.startup.showOldJavalinVersionWarning = false;
        settings.startup.startupWatcherEnabled = false;
        settings.http.prefer405over404 = true;
        settings.http.compressionStrategy = new CompressionStrategy(null, new Gzip(Deflater.BEST_SPEED), null);
        QueuedThreadPool threadPool = new QueuedThreadPool(2 * ApiLimits.MAX_REQUESTS_IN_FLIGHT + SPARE_THREAD_COUNT);
        threadPool.setName("http");
        settings.jetty.threadPool = threadPool;
        settings.jetty.addConnector((server, http) -> createConnector(server, http, config));
        settings.jetty.modifyServer(server -> server.setErrorHandler(new ProtocolErrorHandler()));
        settings.jetty.modifyServer(server -> server.insertHandler(new BodyPreloader()));
        settings.routes.exception(Exception.class, Responses::writeFailure);
        settings.routes.exception(HttpResponseException.class, Responses::writeFailure);
    }

    private static ServerConnector createConnector(Server server, HttpConfiguration http, CoordinatorConfig config) {
        // Jetty would allocate a cache of about 100 KB for each of the thousands of open connections.
        http.setHeaderCacheSize(0);
        http.setRequestHeaderSize(MAX_REQUEST_HEADER_BYTES);
        SslContextFactory.Server tls = null;
        if (config.tls().isPresent()) {
            tls = new SslContextFactory.Server();
            tls.setSslContext(config.tls().get().createSslContext());
            // Clients verify the host name. Jetty's own SNI check would refuse those that connect by IP address.
            http.addCustomizer(new SecureRequestCustomizer(false));
        }
        ServerConnector connector = new ServerConnector(server, tls, new HttpConnectionFactory(http));
        connector.setHost(config.listenHost());
        connector.setPort(config.getSelf().httpAddress().port());
        connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
        return connector;
    }
}
