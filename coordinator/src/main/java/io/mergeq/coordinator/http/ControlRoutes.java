package io.mergeq.coordinator.http;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ControlEndpoint;
import io.mergeq.api.ControlEndpoint.BudgetRequest;
import io.mergeq.api.ControlEndpoint.EndQuarantineRequest;
import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.ControlEndpoint.LiftFreezeRequest;
import io.mergeq.api.ControlEndpoint.PauseRequest;
import io.mergeq.api.ControlEndpoint.QuarantineRequest;
import io.mergeq.api.ControlEndpoint.RemoveFreezeWindowRequest;
import io.mergeq.api.ControlEndpoint.RollbackRequest;
import io.mergeq.api.ControlEndpoint.UrgencyRequest;
import io.mergeq.api.ControlPage;
import io.mergeq.api.QueueNames;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.mapping.FreezeMapper;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.reporting.QueueReporters;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.core.command.ApplyToAllQueues;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Applies administrators' controls, and lists their uses. */
record ControlRoutes(
        QueueService service, QueueAccess access, QueueRoutes queueRoutes, QueueCache<QueueReporters> reporters) {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_SCANNED_PAGE_COUNT = 20;

    void registerRoutes(ApiRouter router) {
        addControl(router, ControlEndpoint.PAUSE, call -> {
            PauseRequest request = call.readBody(PauseRequest.class);
            return new Control.PauseLanding(
                    request.reason(),
                    call.getUserName(),
                    Boolean.TRUE.equals(request.allowUrgent()),
                    /* allQueues= */ false,
                    request.untilMs());
        });
        addControl(
                router,
                ControlEndpoint.SET_FREEZE_WINDOW,
                call -> new Control.SetFreezeWindow(
                        FreezeMapper.toWindow(call.readBody(FreezeWindowRequest.class)), call.getUserName()));
        addControl(
                router,
                ControlEndpoint.REMOVE_FREEZE_WINDOW,
                call -> new Control.RemoveFreezeWindow(
                        call.readBody(RemoveFreezeWindowRequest.class).name(), call.getUserName()));
        addControl(
                router,
                ControlEndpoint.LIFT_FREEZE,
                call -> new Control.LiftFreeze(
                        Boolean.TRUE.equals(
                                call.readBody(LiftFreezeRequest.class).onlyUrgent()),
                        call.getUserName()));
        addControlWithoutBody(router, ControlEndpoint.RESUME, call -> new Control.ResumeLanding(call.getUserName()));
        addControl(
                router,
                ControlEndpoint.BUDGET,
                call -> new Control.SetBudget(call.readBody(BudgetRequest.class).budget(), call.getUserName()));
        addControlWithoutBody(
                router,
                ControlEndpoint.DRAIN,
                call -> new Control.SetWorkerDrained(call.getWorkerName(), true, call.getUserName()));
        addControlWithoutBody(
                router,
                ControlEndpoint.UNDRAIN,
                call -> new Control.SetWorkerDrained(call.getWorkerName(), false, call.getUserName()));
        addControl(
                router,
                ControlEndpoint.URGENCY,
                call -> new Control.SetChangeUrgent(
                        call.getChangeId(), call.readBody(UrgencyRequest.class).urgent(), call.getUserName()));
        addControl(router, ControlEndpoint.ROLLBACK, call -> {
            RollbackRequest request = call.readBody(RollbackRequest.class);
            return new Control.ResolveRollback(
                    request.remoteCommit(),
                    StatusMapper.convertEnum(request.action(), MainlineRollback.Action.class),
                    call.getUserName(),
                    request.mainlineCommit());
        });
        addControl(router, ControlEndpoint.QUARANTINE, call -> {
            QuarantineRequest request = call.readBody(QuarantineRequest.class);
            List<String> targets =
                    request.targets() == null || request.targets().isEmpty()
                            ? reporters
                                    .getValue(access.openBranchQueue(call, Level.ADMINISTER))
                                    .tests()
                                    .selectQuarantineTargets(request.test())
                            : request.targets();
            return new Control.QuarantineTest(
                    request.test(),
                    request.untilMs(),
                    Strings.nullToEmpty(request.reason()),
                    call.getUserName(),
                    targets.contains(ChangeSpec.ALL_TARGETS) ? List.of() : targets);
        });
        addControl(
                router,
                ControlEndpoint.END_QUARANTINE,
                call -> new Control.EndTestQuarantine(
                        call.readBody(EndQuarantineRequest.class).test(), call.getUserName()));
        router.addRead("/v1/controls", this::listControls, "queue", "cursor", "limit");
    }

    private void addControlWithoutBody(ApiRouter router, ControlEndpoint endpoint, Function<ApiCall, Control> parser) {
        addControl(router, endpoint, call -> {
            call.requireNoFields();
            return parser.apply(call);
        });
    }

    private void addControl(ApiRouter router, ControlEndpoint endpoint, Function<ApiCall, Control> parser) {
        router.addPost(
                endpoint.path,
                call -> {
                    Control control = parser.apply(call);
                    QueueTargets targets = openTargets(call, endpoint);
                    long version = readVersion(call, service, isSafeToDelay(control));
                    Commands.commitCommands(service, createCommands(call, control, targets, version));
                    return queueRoutes.readSummary(call, targets.reported());
                },
                endpoint.hasQueueParameter()
                        ? new String[] {"queue", "control_version"}
                        : new String[] {"control_version"});
    }

    /** The queues that get a control's command, those that its response summarizes, and for a pause or a resume their repositories. */
    private record QueueTargets(List<QueueName> addressed, QueueSelection reported, List<String> repositories) {
        static QueueTargets forQueue(QueueName queue) {
            return new QueueTargets(List.of(queue), new QueueSelection(queue.value(), List.of(queue)), List.of());
        }
    }

    private QueueTargets openTargets(ApiCall call, ControlEndpoint endpoint) {
        return switch (endpoint) {
            case URGENCY -> {
                QueueAccess.Grant queue = access.openQueueOf(call, call.getChangeId(), Level.ADMINISTER);
                if (queue.isRemoved()) {
                    throw QueueAccess.createFinalError(call.getChangeId());
                }
                yield QueueTargets.forQueue(queue.getName());
            }
            case ROLLBACK, QUARANTINE, END_QUARANTINE ->
                QueueTargets.forQueue(
                        access.openBranchQueue(call, Level.ADMINISTER).getName());
            case SET_FREEZE_WINDOW, REMOVE_FREEZE_WINDOW, LIFT_FREEZE ->
                QueueTargets.forQueue(access.openQueue(call, Level.ADMINISTER).getName());
            case BUDGET, DRAIN, UNDRAIN ->
                QueueTargets.forQueue(access.openQueue(call, QueueName.DEFAULT, Level.ADMINISTER)
                        .getName());
            case PAUSE, RESUME -> {
                List<QueueAccess.Grant> queues = access.openQueues(call, Level.ADMINISTER);
                List<QueueName> names =
                        queues.stream().map(QueueAccess.Grant::getName).toList();
                QueueSelection selection = new QueueSelection(call.getQueueParameter(QueueNames.DEFAULT), names);
                Set<QueueName> nameSet = Set.copyOf(names);
                // The state machine passes a pattern's pause on to its queues.
                yield new QueueTargets(
                        queues.stream()
                                .filter(queue -> queue.settings().parent() == null
                                        || !nameSet.contains(queue.settings().parent()))
                                .map(QueueAccess.Grant::getName)
                                .toList(),
                        selection,
                        queues.stream()
                                .map(queue -> queue.settings().repository())
                                .distinct()
                                .toList());
            }
        };
    }

    private List<Command> createCommands(ApiCall call, Control control, QueueTargets targets, long version) {
        if (!targets.reported().name().equals(QueueNames.ALL)) {
            return createRequests(Maps.toMap(targets.addressed(), queue -> control), version);
        } else if (targets.addressed().isEmpty()) {
            return List.of();
        }
        Command command = new ApplyToAllQueues(
                widenControl(control, RulesVersion.LATEST),
                version,
                call.getRights().coversAllRepositories() ? List.of() : targets.repositories());
        int rulesVersion = service.readState(QueueView::getRulesVersion).join();
        return CommandVersions.findRejection(command, rulesVersion) == null
                ? List.of(command)
                : createRequests(addressEachQueue(control, targets), version);
    }

    private static List<Command> createRequests(Map<QueueName, Control> controls, long version) {
        return controls.entrySet().stream()
                .map(entry -> Command.InQueue.addressCommand(
                        entry.getKey(), new Command.ApplyControl(entry.getValue(), version)))
                .toList();
    }

    private static Control widenControl(Control control, int rulesVersion) {
        return control instanceof Control.PauseLanding pause
                ? CommandVersions.widenPause(pause, rulesVersion)
                : new Control.ResumeLanding(control.actor(), /* allQueues= */ true);
    }

    /** Returns the equivalent of {@link ApplyToAllQueues} for a cluster whose rules lack that command. */
    private Map<QueueName, Control> addressEachQueue(Control control, QueueTargets targets) {
        Set<QueueName> addressed = Set.copyOf(targets.addressed());
        return service.readState(view -> {
                    Map<QueueName, Control> controls = new LinkedHashMap<>();
                    targets.reported().streamQueues(view.getCluster()).forEach(queue -> {
                        if (control instanceof Control.ResumeLanding && hasOwnPauseOfEpoch(queue)) {
                            controls.put(queue.getName(), control);
                        } else if (addressed.contains(queue.getName())) {
                            controls.put(queue.getName(), widenControl(control, queue.getRulesVersion()));
                        }
                    });
                    return controls;
                })
                .join();
    }

    private static boolean hasOwnPauseOfEpoch(QueueView queue) {
        LandingPause pause = queue.getControls().pauses().own();
        return pause != null && pause.isFromNewEpoch();
    }

    /** Returns the parameter {@code control_version}, or the current version for a request that may omit it. */
    static long readVersion(ApiCall call, QueueService service, boolean isSafeToDelay) {
        Long observedVersion = call.findLongParameter("control_version");
        if (observedVersion == null && !isSafeToDelay) {
            throw ApiException.forField(
                    "control_version",
                    "is required, so that a delayed request cannot undo a later one; read it from GET /v1/queue");
        }
        return observedVersion == null
                ? service.readState(QueueView::getControlVersion).join()
                : observedVersion;
    }

    /** These controls only stop work, so they stay a single request. */
    private static boolean isSafeToDelay(Control control) {
        return (control instanceof Control.PauseLanding pause && !pause.allowUrgent() && pause.untilMs() == null)
                || (control instanceof Control.SetWorkerDrained drain && drain.drained());
    }

    private ControlPage listControls(ApiCall call) {
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE);

        Predicate<LoggedEvent> filter = access.selectEvents(
                call, access.selectQueues(call, QueueNames.DEFAULT).name());
        HistoryReader history = service.getHistory();
        List<LogEntry> entries = new ArrayList<>();
        Long cursor = call.findLongParameter("cursor");
        for (int pageCount = 0; pageCount < MAX_SCANNED_PAGE_COUNT; pageCount++) {
            Page<LoggedEvent> page =
                    history.listControlEvents(cursor, pageCount == 0 ? limit + 1 : ApiLimits.MAX_CHANGE_PAGE_SIZE);
            for (LoggedEvent logged : page.items()) {
                if (filter.test(logged)) {
                    if (entries.size() == limit) {
                        return new ControlPage(entries, cursor);
                    }
                    entries.add(logged.toLogEntry(history));
                }
                cursor = logged.sequence();
            }
            if (page.nextCursor() == null) {
                return new ControlPage(entries, null);
            }
        }
        return new ControlPage(entries, cursor);
    }
}
