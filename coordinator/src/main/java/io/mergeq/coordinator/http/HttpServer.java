package io.mergeq.coordinator.http;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import io.mergeq.api.UserDetail;
import io.mergeq.api.openapi.OpenApiDocument;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.Authenticator;
import io.mergeq.coordinator.auth.SessionRevocations;
import io.mergeq.coordinator.auth.SignInLinks;
import io.mergeq.coordinator.backup.BackupWriter;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.logs.BuildTestStore;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.coordinator.notifications.Notifier;
import io.mergeq.coordinator.notifications.ReceiverAdministration;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.reporting.QueueDescriber;
import io.mergeq.coordinator.reporting.QueueReporters;
import io.mergeq.coordinator.reporting.SlotTimeSums;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.coordinator.whatif.WhatIfService;
import io.mergeq.git.PushAccessCheck;
import io.mergeq.replication.MembershipService;
import java.time.Clock;
import java.util.List;
import java.util.function.Supplier;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.NetworkConnector;

/** The HTTP server of one coordinator. */
public final class HttpServer implements AutoCloseable {

    private final ClusterHealth health;
    private final ReceiverAdministration receivers;
    private final EventWatcher watcher;
    private final QueueMonitor monitor;
    private final EventStreamRoutes eventStreams;
    private final ReadExecutor reads;
    private final WhatIfService replays;
    private final QueueAccess access;
    private final BuildLogRoutes logRoutes;
    private final BuildTestRoutes testRoutes;
    private final Javalin javalin;

    private HttpServer(
            CoordinatorConfig config,
            QueueService service,
            MembershipService members,
            BuildLogReader logs,
            BuildTestStore tests,
            SessionRevocations revocations,
            ClusterHealth health,
            QueueDirectory queues,
            Notifier notifier) {
        this.health = health;
        this.receivers = notifier.createAdministration();
        watcher = EventWatcher.start(service);
        reads = new ReadExecutor(service);
        access = new QueueAccess(service, queues);
        monitor = QueueMonitor.start(service, health, Clock.systemUTC());
        monitor.addMetrics(queues.getMetrics());
        monitor.addMetrics(notifier);
        eventStreams = new EventStreamRoutes(new EventRoutes(service, access, watcher), reads);
        logRoutes = new BuildLogRoutes(logs, reads, access);
        testRoutes = new BuildTestRoutes(service, access, tests);
        replays = new WhatIfService(service, config, Ticker.systemTicker());
        javalin = Javalin.create(settings -> {
            ServerSettings.configureServer(settings, config);
            WebPage.registerFiles(settings);
            registerRoutes(settings.routes, config, service, members, revocations, queues);
        });
    }

    /** Listens on the HTTP port of {@code config}, with TLS if that is configured. */
    public static HttpServer start(
            CoordinatorConfig config,
            QueueService service,
            MembershipService members,
            BuildLogReader logs,
            BuildTestStore tests,
            SessionRevocations revocations,
            ClusterHealth health,
            QueueDirectory queues,
            Notifier notifier) {
        HttpServer server =
                new HttpServer(config, service, members, logs, tests, revocations, health, queues, notifier);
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
        replays.close();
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
            QueueDirectory queues) {
        Clock clock = Clock.systemUTC();
        Authenticator authenticator = new Authenticator(config, revocations, clock, queues::listCodeHosts);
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
                        CodeHostSignInRoutes.registerRoutes(
                                routes, config, authenticator, links, queues::listCodeHosts))
                .registerRoutes(router);
        if (config.repository().isPresent()) {
            new WebhookRoutes(peers, service, queues).registerRoutes(routes);
        }
        router.setChangeRouteCheck(queues::requireCurrentState);
        new HealthRoutes(service).registerRoutes(routes);
        routes.get(
                "/metrics",
                context -> context.contentType(QueueMonitor.CONTENT_TYPE).result(monitor.formatMetrics()));
        Supplier<Object> openApi = Suppliers.memoize(OpenApiDocument::createDocument);
        routes.get("/openapi.json", context -> Responses.writeJson(context, openApi.get()));

        var pendingLimits = new QueueCache<>(service, queue -> PendingChangeLimit.create(queue, config.limits()));
        new SubmissionRoutes(access, pendingLimits, config.repository().isPresent()).registerRoutes(router);
        BranchRoutes branches = new BranchRoutes(access, pendingLimits, queues);
        branches.registerRoutes(router);
        new RevertRoutes(access, queues, branches).registerRoutes(router);
        new ConfirmationRoutes(access, queues).registerRoutes(router);
        new CiCheckRoutes(service, access).registerRoutes(router);
        new CiTrialRoutes(access).registerRoutes(router);
        new CiRunRoutes(access).registerRoutes(router);

        SlotTimeSums slotTimes = new SlotTimeSums();
        var reporters = new QueueCache<>(service, queue -> QueueReporters.create(queue, health, slotTimes, clock));
        new ChangeRoutes(access, queues, reads, watcher, reporters).registerRoutes(router);
        new ChangeListRoutes(service, access).registerRoutes(router);
        new ChangeSearchRoutes(access, reads, reporters, clock).registerRoutes(router);
        logRoutes.registerRoutes(router);
        testRoutes.registerRoutes(router);
        new StatisticsRoutes(service, access, reads, reporters).registerRoutes(router);
        new WhatIfRoutes(access, replays).registerRoutes(router);

        QueueRoutes queueRoutes = new QueueRoutes(service, access, reads, monitor, health);
        queueRoutes.registerRoutes(router);
        new QueueSettingsRoutes(
                        service,
                        access,
                        reads,
                        queues,
                        new QueueDescriber(
                                config.repository().map(own -> PushAccessCheck.removeCredentials(own.url())), health))
                .registerRoutes(router);
        new ControlRoutes(service, access, queueRoutes, reporters).registerRoutes(router);
        new EventRoutes(service, access, watcher).registerRoutes(router);
        eventStreams.registerRoutes(router);
        new CoordinatorRoutes(peers).registerRoutes(router);
        new MembershipRoutes(members, peers).registerRoutes(router);
        new ReceiverRoutes(service, receivers).registerRoutes(router);
        new BackupRoutes(new BackupWriter(service, config), access).registerRoutes(router);
        router.addGet("/v1/user", call -> new UserDetail(call.getUserName(), call.isAdministrator()));
    }
}
