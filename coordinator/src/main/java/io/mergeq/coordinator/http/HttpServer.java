package io.mergeq.coordinator.http;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.UserDetail;
import io.mergeq.api.openapi.OpenApiDocument;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.RepositoryServices;
import io.mergeq.coordinator.auth.Authenticator;
import io.mergeq.coordinator.auth.SessionRevocations;
import io.mergeq.coordinator.auth.SignInLinks;
import io.mergeq.coordinator.backup.BackupWriter;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.ChangeSearch;
import io.mergeq.coordinator.reporting.RecentOutcomes;
import io.mergeq.coordinator.reporting.StatisticsReporter;
import io.mergeq.coordinator.shadow.ShadowReporter;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.replication.MembershipService;
import java.time.Clock;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.NetworkConnector;

/** The HTTP server of one coordinator. */
public final class HttpServer implements AutoCloseable {

    private final ClusterHealth health;
    private final EventWatcher watcher;
    private final QueueMonitor monitor;
    private final EventStreamRoutes eventStreams;
    private final ReadExecutor reads;
    private final BuildLogRoutes logRoutes;
    private final Javalin javalin;

    private HttpServer(
            CoordinatorConfig config,
            QueueService service,
            MembershipService members,
            BuildLogReader logs,
            SessionRevocations revocations,
            ClusterHealth health,
            Optional<RepositoryServices> repository) {
        this.health = health;
        watcher = EventWatcher.start(service);
        reads = new ReadExecutor(service);
        monitor = QueueMonitor.start(service, health, Clock.systemUTC());
        eventStreams = new EventStreamRoutes(new EventRoutes(service, watcher), reads);
        logRoutes = new BuildLogRoutes(logs, reads);
        javalin = Javalin.create(settings -> {
            ServerSettings.configureServer(settings, config);
            WebPage.registerFiles(settings);
            registerRoutes(settings.routes, config, service, members, revocations, repository);
        });
    }

    /** Listens on the HTTP port of {@code config}, with TLS if that is configured. */
    public static HttpServer start(
            CoordinatorConfig config,
            QueueService service,
            MembershipService members,
            BuildLogReader logs,
            SessionRevocations revocations,
            ClusterHealth health,
            Optional<RepositoryServices> repository) {
        HttpServer server = new HttpServer(config, service, members, logs, revocations, health, repository);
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

    int countLongPolls() {
        return reads.countLongPolls();
    }

    @Override
    public void close() {
        eventStreams.close();
        closeConnections();
        javalin.stop();
        monitor.close();
        watcher.close();
        reads.close();
        logRoutes.close();
    }

    /** Jetty would otherwise write an error to each open request while Javalin, on another thread, sets its status. */
    private void closeConnections() {
        for (NetworkConnector connector : javalin.jettyServer().server().getBeans(NetworkConnector.class)) {
            connector.close();
            connector.getConnectedEndPoints().forEach(EndPoint::close);
        }
    }

    private void registerRoutes(
            RoutesConfig routes,
            CoordinatorConfig config,
            QueueService service,
            MembershipService members,
            SessionRevocations revocations,
            Optional<RepositoryServices> repository) {
        Clock clock = Clock.systemUTC();
        Authenticator authenticator = new Authenticator(config, revocations, clock);
        ApiRouter router = new ApiRouter(
                routes,
                authenticator,
                new RequestBodyReader(
                        config.limits().maxRequestBytes(), config.limits().maxTargetsPerChange()),
                reads);
        PeerDirectory peers = new PeerDirectory(config, members);
        SignInLinks links = new SignInLinks(config.nodeId(), clock);
        new SessionRoutes(
                        peers,
                        authenticator,
                        links,
                        CodeHostSignInRoutes.registerRoutes(routes, config, authenticator, links))
                .registerRoutes(router);
        Optional<CodeHostConfig> codeHost = config.repository().flatMap(RepositoryConfig::codeHost);
        Optional<BranchService> branches = repository.map(RepositoryServices::branches);
        repository
                .flatMap(RepositoryServices::pullRequests)
                .ifPresent(pullRequests -> new WebhookRoutes(
                                peers, codeHost.orElseThrow(), service, pullRequests::acceptHint)
                        .registerRoutes(routes));
        new HealthRoutes(service).registerRoutes(routes);
        routes.get(
                "/metrics",
                context -> context.contentType(QueueMonitor.CONTENT_TYPE).result(monitor.formatMetrics()));
        Supplier<Object> openApi = Suppliers.memoize(OpenApiDocument::createDocument);
        routes.get("/openapi.json", context -> Responses.writeJson(context, openApi.get()));

        PendingChangeLimit pendingLimit = PendingChangeLimit.create(service, config.limits());
        new SubmissionRoutes(service, pendingLimit, branches.isPresent()).registerRoutes(router);
        new BranchRoutes(pendingLimit, branches, codeHost).registerRoutes(router);

        RecentOutcomes outcomes = new RecentOutcomes(service::getHistory);
        new ChangeRoutes(service, reads, watcher, new ChangeExplainer(service, health, outcomes, clock))
                .registerRoutes(router);
        new ChangeListRoutes(service).registerRoutes(router);
        new ChangeSearchRoutes(reads, new ChangeSearch(service, outcomes), clock).registerRoutes(router);
        logRoutes.registerRoutes(router);
        new StatisticsRoutes(reads, new StatisticsReporter(service, outcomes)).registerRoutes(router);

        Supplier<CompletableFuture<ShadowReport>> shadowReport =
                reads.shareRead("shadow-report", new ShadowReporter(service)::computeReport);
        router.addRead("/v1/shadow-report", call -> shadowReport.get());

        QueueRoutes queueRoutes = new QueueRoutes(service, reads, monitor, health);
        queueRoutes.registerRoutes(router);
        new ControlRoutes(service, queueRoutes).registerRoutes(router);
        new EventRoutes(service, watcher).registerRoutes(router);
        eventStreams.registerRoutes(router);
        new CoordinatorRoutes(peers).registerRoutes(router);
        new MembershipRoutes(members, peers).registerRoutes(router);
        new BackupRoutes(new BackupWriter(service, config)).registerRoutes(router);
        router.addGet("/v1/user", call -> new UserDetail(call.getUserName(), call.isAdministrator()));
    }
}
