package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ControlEndpoint;
import io.mergeq.api.ControlEndpoint.BudgetRequest;
import io.mergeq.api.ControlEndpoint.PauseRequest;
import io.mergeq.api.ControlEndpoint.UrgencyRequest;
import io.mergeq.api.ControlPage;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.mapping.LogEventMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies administrators' controls, and lists their uses. */
record ControlRoutes(QueueService service, QueueRoutes queueRoutes) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    void registerRoutes(ApiRouter router) {
        addControl(router, ControlEndpoint.PAUSE, call -> {
            PauseRequest request = call.readBody(PauseRequest.class);
            return new Control.PauseLanding(
                    request.reason(), call.getUserName(), Boolean.TRUE.equals(request.allowUrgent()));
        });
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
        router.addRead("/v1/controls", this::listControls, "cursor", "limit");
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
                    if (!call.isAdministrator()) {
                        throw new ApiException(
                                ErrorCode.PERMISSION_DENIED,
                                "controls require the role administrator, which user " + call.getUserName() + " lacks");
                    }
                    return applyControl(parser.apply(call), call.findLongParameter("control_version"));
                },
                "control_version");
    }

    private QueueSummary applyControl(Control control, @Nullable Long observedVersion) {
        if (observedVersion == null && !isSafeToDelay(control)) {
            throw ApiException.forField(
                    "control_version",
                    "is required, so that a delayed request cannot undo a later one; read it from GET /v1/queue");
        }
        long version = observedVersion == null ? readControlVersion() : observedVersion;
        Commands.commitCommand(service, new Command.ApplyControl(control, version));
        return queueRoutes.readSummary();
    }

    /** These controls only stop work, so they stay a single request. */
    private static boolean isSafeToDelay(Control control) {
        return (control instanceof Control.PauseLanding pause && !pause.allowUrgent())
                || (control instanceof Control.SetWorkerDrained drain && drain.drained());
    }

    private ControlPage listControls(ApiCall call) {
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE);

        Page<LoggedEvent> page = service.getHistory().listControlEvents(call.findLongParameter("cursor"), limit);
        return new ControlPage(
                page.items().stream()
                        .map(logged -> LogEventMapper.toLogEntry(logged.timeMs(), logged.event(), service.getHistory()))
                        .toList(),
                page.nextCursor());
    }

    private long readControlVersion() {
        return service.readState(queue -> queue.getControlVersion()).join();
    }
}
