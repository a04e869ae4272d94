package io.mergeq.coordinator.http;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.HttpResponseException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.openapi.OpenApiDocument;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.backup.BackupWriter;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.coordinator.submission.BranchService;
import java.time.Clock;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** The HTTP server of one coordinator. */
public final class HttpServer implements AutoCloseable {
    /** Threads beyond the limit on requests, so that refusals and health probes are answered under overload. */
    private static final int SPARE_THREAD_COUNT = 64;

    private static final int LONG_POLL_THREAD_COUNT = 32;
    private static final int ACCEPT_QUEUE_SIZE = 1_024;

    private final VerdictWatcher watcher;
    private final QueueMonitor monitor;
    private final EventStreamRoutes eventStreams;
    private final ExecutorService longPollExecutor =
            Executors.newFixedThreadPool(LONG_POLL_THREAD_COUNT, task -> new Thread(task, "http-long-poll"));
    private final Javalin javalin;

    private HttpServer(
            CoordinatorConfig config, QueueService service, BuildLogReader logs, Optional<BranchService> branches) {
        watcher = VerdictWatcher.start(service);
        monitor = QueueMonitor.start(service, Clock.systemUTC());
        eventStreams = new EventStreamRoutes(service);
        javalin = Javalin.create(settings -> {
            configureServer(settings, config);
            WebPage.registerFiles(settings);
            registerRoutes(settings.routes, config, service, logs, branches);
        });
    }

    /** Listens on the HTTP port of {@code config}, with TLS if that is configured. */
    public static HttpServer start(
            CoordinatorConfig config, QueueService service, BuildLogReader logs, Optional<BranchService> branches) {
        HttpServer server = new HttpServer(config, service, logs, branches);
        try {
            server.javalin.start();
        } catch (RuntimeException e) {
            server.close();
            throw new ConfigException(
                    "cannot serve HTTP on " + config.listenHost() + ":"
                            + config.getSelf().httpAddress().port() + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
        return server;
    }

    /** Returns the method and path of every route, such as {@code GET /v1/changes/{id}}. */
    List<String> listRoutes() {
        return javalin.unsafe.internalRouter.allHttpHandlers().stream()
                .map(handler -> handler.endpoint.method + " " + handler.endpoint.path)
                .toList();
    }

    @Override
    public void close() {
        eventStreams.close();
        javalin.stop();
        monitor.close();
        watcher.close();
        longPollExecutor.shutdownNow();
    }

    private void registerRoutes(
            RoutesConfig routes,
            CoordinatorConfig config,
            QueueService service,
            BuildLogReader logs,
            Optional<BranchService> branches) {
        ApiRouter router = new ApiRouter(
                routes,
                config.credentials(),
                new RequestBodyReader(config.limits().maxRequestBytes()),
                longPollExecutor);
        new HealthRoutes(service).registerRoutes(routes);
        new SubmissionRoutes(service, config.limits(), branches.isPresent()).registerRoutes(router);
        new BranchRoutes(service, config.limits(), branches).registerRoutes(router);
        ChangeRoutes changes = new ChangeRoutes(service, watcher, branches.isPresent());
        changes.registerRoutes(router);
        new ReportRoutes(service, watcher, changes, Clock.systemUTC()).registerRoutes(router);
        routes.get(
                "/metrics",
                context -> context.contentType(QueueMonitor.CONTENT_TYPE).result(monitor.formatMetrics()));
        Supplier<Object> openApi = Suppliers.memoize(OpenApiDocument::createDocument);
        routes.get("/openapi.json", context -> Responses.writeJson(context, openApi.get()));
        eventStreams.registerRoutes(router);
        new ChangeListRoutes(service).registerRoutes(router);
        new BackupRoutes(new BackupWriter(service, config, Clock.systemUTC())).registerRoutes(router);
        new CoordinatorRoutes(config).registerRoutes(router);
        new QueueRoutes(service).registerRoutes(router);
        new BuildLogRoutes(logs).registerRoutes(router);
        new EventRoutes(service).registerRoutes(router);
        new ControlRoutes(service).registerRoutes(router);
    }

    private static void configureServer(JavalinConfig settings, CoordinatorConfig config) {
        settings.startup.showJavalinBanner = false;
        settings.startup.showOldJavalinVersionWarning = false;
        settings.startup.startupWatcherEnabled = false;
        settings.http.prefer405over404 = true;
        QueuedThreadPool threadPool = new QueuedThreadPool(ApiLimits.MAX_REQUESTS_IN_FLIGHT + SPARE_THREAD_COUNT);
        threadPool.setName("http");
        settings.jetty.threadPool = threadPool;
        settings.jetty.addConnector((server, http) -> createConnector(server, http, config));
        settings.jetty.modifyServer(server -> server.setErrorHandler(new ProtocolErrorHandler()));
        settings.routes.exception(Exception.class, Responses::writeFailure);
        settings.routes.exception(HttpResponseException.class, Responses::writeFailure);
    }

    private static ServerConnector createConnector(Server server, HttpConfiguration http, CoordinatorConfig config) {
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
