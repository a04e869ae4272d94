package io.mergeq.coordinator.http;

import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueList;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueOptions;
import io.mergeq.api.TextChecks;
import io.mergeq.api.UpdateQueueRequest;
import io.mergeq.api.mapping.QueueMapper;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.control.QueueEnding;
import io.mergeq.coordinator.monitoring.QueueMetrics;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.reporting.QueueDescriber;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Lists, adds, updates and removes queues, and serves their metrics. */
record QueueSettingsRoutes(
        QueueService service,
        QueueAccess access,
        ReadExecutor reads,
        QueueDirectory directory,
        QueueDescriber describer) {
    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/queues", this::listQueues, "queue", "repository");
        router.addAsyncGet(
                "/v1/queue-metrics",
                (call, context) -> reads.serveText(
                        context,
                        QueueMonitor.CONTENT_TYPE,
                        () -> QueueMetrics.formatMetrics(listQueues(call).queues(), System.currentTimeMillis())),
                "queue");
        router.addPost("/v1/queues", this::addQueue, "control_version");
        router.addPost("/v1/queue/settings", this::updateQueue, "queue", "control_version");
        router.addPost("/v1/queue/remove", this::removeQueue, "queue", "control_version", "force");
    }

    private QueueList listQueues(ApiCall call) {
        QueueSelection selection = access.selectQueues(call, QueueNames.ALL);
        String url = call.findParameter("repository");
        if (url != null) {
            TextChecks.checkLine("repository", url, QueueNames.MAX_LENGTH);
        }
        String key = url == null ? null : RepositoryUrls.computePathKey(url);
        return new QueueList(service
                .readCopy((queue, submissions) -> describer.describeQueues(selection.streamQueues(queue.getCluster())))
                .join()
                .stream()
                .filter(queue -> key == null
                        || (queue.repository() != null
                                && RepositoryUrls.computePathKey(queue.repository())
                                        .equals(key)))
                .toList());
    }

    private QueueDetail addQueue(ApiCall call) {
        call.requireAdministrator("add a queue");
        AddQueueRequest request = call.readBody(AddQueueRequest.class);
        QueueName name = new QueueName(request.name());
        QueueOptions options = Objects.requireNonNullElse(request.options(), QueueOptions.NONE);
        QueueSettings settings = directory.resolveSettings(
                name,
                replaceOptions(
                        QueueSettings.INITIAL.withMainline(
                                Objects.toString(request.repository(), ""), Objects.toString(request.branch(), "")),
                        options));
        if (!call.getRights().getLevel(settings.repository()).includes(Level.ADMINISTER)) {
            throw new ApiException(
                    ErrorCode.PERMISSION_DENIED,
                    "user " + call.getUserName() + " is no administrator of the repository " + settings.repository());
        }
        if (Boolean.TRUE.equals(request.requiresCodeHost())
                && !directory.listCodeHosts().containsKey(settings.repository())) {
            throw ApiException.forField(
                    "repository",
                    "is not connected to a code host on this coordinator; copy its file in repositories/ to every coordinator first");
        }
        // If another request adds or removes the name meanwhile, this version makes the command stale.
        long version = ControlRoutes.readVersion(call, service, /* isSafeToDelay= */ true);
        Optional<QueueSettings> existing = service.readState(queue ->
                        Optional.ofNullable(queue.getCluster().findQueue(name)).map(QueueView::getSettings))
                .join();
        if (existing.isEmpty()) {
            Commands.commitCommand(
                    service,
                    new Command.ApplyControl(new Control.SetQueue(name, settings, call.getUserName()), version));
        } else if (!existing.get().equals(settings)) {
            throw new ApiException(new ApiError(
                    ErrorCode.CONFLICTING_CONTENT,
                    "queue " + name
                            + " already exists with other settings; change them with 'mergeq queue set', or choose another name",
                    "name",
                    null));
        }
        return describeQueue(name);
    }

    private QueueDetail updateQueue(ApiCall call) {
        QueueAccess.Grant queue = openOperatedQueue(call);
        UpdateQueueRequest request = call.readBody(UpdateQueueRequest.class);
        long version = ControlRoutes.readVersion(call, service, /* isSafeToDelay= */ false);
        QueueSettings settings =
                queue.service().readState(QueueView::getSettings).join();
        QueueOptions update = Objects.requireNonNullElse(request.options(), QueueOptions.NONE);
        List<String> resetFields = Objects.requireNonNullElse(request.reset(), List.of());
        QueueOptions options = QueueMapper.toOptions(settings).applyUpdate(update, resetFields);
        Commands.commitCommand(
                service,
                new Command.ApplyControl(
                        new Control.SetQueue(
                                queue.getName(),
                                replaceOptions(settings, options),
                                call.getUserName(),
                                /* onlyIfAbsent= */ false,
                                settings.isPattern()
                                        ? QueueMapper.listUnnamedSettings(update, resetFields)
                                        : List.of()),
                        version));
        return describeQueue(queue.getName());
    }

    private QueueList removeQueue(ApiCall call) {
        QueueName name = openOperatedQueue(call).getName();
        call.requireNoFields();
        directory.requireRemovable(name);
        long version = ControlRoutes.readVersion(call, service, /* isSafeToDelay= */ false);
        QueueSelection selection = access.selectQueues(call, QueueNames.DEFAULT);
        List<QueueDetail> removed = service.readState(
                        queue -> describer.describeQueues(selection.streamQueues(queue.getCluster())))
                .join();
        List<Command> commands = new ArrayList<>(isForced(call) ? createEndCommands(name, version, call) : List.of());
        commands.add(new Command.ApplyControl(new Control.RemoveQueue(name, call.getUserName()), version));
        // The end of one change or run can end another, whose own command is then rejected.
        service.executeCommands(commands).join().get(commands.size() - 1).ifPresent(rejection -> {
            // The client repeats the request until the cancelled builds have stopped.
            throw isForced(call)
                            && !name.equals(QueueName.DEFAULT)
                            && rejection.reason() == Rejection.Reason.INVALID_ARGUMENT
                    ? new ApiException(ErrorCode.UNAVAILABLE, rejection.message())
                    : Commands.convertRejection(rejection);
        });
        return new QueueList(removed);
    }

    private static boolean isForced(ApiCall call) {
        String value = Objects.requireNonNullElse(call.findParameter("force"), "false");
        if (!value.matches("true|false")) {
            throw ApiException.forField("force", "must be true or false");
        }
        return value.equals("true");
    }

    /** These commands have no control version, so a delayed request is refused here, before it ends the work of a queue that was added again. */
    private List<Command> createEndCommands(QueueName name, long version, ApiCall call) {
        if (name.equals(QueueName.DEFAULT)) {
            return List.of();
        }
        String actor = call.getUserName();
        return service.readState(view -> {
                    if (view.getControlVersion() != version) {
                        throw new ApiException(
                                ErrorCode.STALE_CONTROL,
                                "another control has followed control_version " + version + "; repeat the command");
                    }
                    List<Command> commands = new ArrayList<>();
                    for (QueueView queue : view.getCluster().getQueues()) {
                        if (name.equals(queue.getName())
                                || name.equals(queue.getSettings().parent())) {
                            QueueEnding.findObstacle(queue).ifPresent(obstacle -> {
                                throw new ApiException(ErrorCode.UNAVAILABLE, obstacle);
                            });
                            commands.addAll(QueueEnding.createCommands(queue, actor));
                        }
                    }
                    return commands;
                })
                .join();
    }

    /** Settings spend the cluster's budget and run commands on its machines, so the rights to one repository do not suffice. */
    private QueueAccess.Grant openOperatedQueue(ApiCall call) {
        QueueAccess.Grant queue = access.openQueue(call, Level.ADMINISTER);
        call.requireAdministrator("change or remove a queue");
        return queue;
    }

    /** A queue may use the same build script as the default queue, so it has that queue's group size unless {@code options} set one. */
    private QueueSettings replaceOptions(QueueSettings settings, QueueOptions options) {
        return QueueMapper.replaceOptions(settings, options)
                .withMaxGroupSize(Objects.requireNonNullElseGet(
                        options.maxGroupSize(),
                        () -> service.readState(QueueView::getSettings).join().maxGroupSize()));
    }

    private QueueDetail describeQueue(QueueName name) {
        return service.forQueue(name)
                .readState(queue -> describer.describeQueues(Stream.of(queue)).get(0))
                .join();
    }
}
