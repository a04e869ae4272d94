package io.mergeq.coordinator.http;

import io.mergeq.api.ReceiverList;
import io.mergeq.api.ReceiverTestResult;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.notifications.ReceiverAdministration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets an administrator list and test the receivers of notifications. No request sets or returns a URL or a secret. */
record ReceiverRoutes(QueueService service, ReceiverAdministration receivers) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReceiverRoutes.class);

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/receivers", this::listReceivers);
        router.addPost("/v1/receivers/{name}/test", this::testReceiver);
        router.addPost("/v1/receivers/{name}/discard", this::discardNotifications, "cursor");
    }

    private ReceiverList listReceivers(ApiCall call) {
        call.requireAdministrator("list the receivers");
        return receivers.listReceivers();
    }

    private ReceiverTestResult testReceiver(ApiCall call) {
        call.requireAdministrator("test a receiver");
        call.requireNoFields();
        return receivers.testReceiver(call.getIdParameter("name"), call.getUserName());
    }

    private ReceiverList discardNotifications(ApiCall call) {
        call.requireAdministrator("discard notifications");
        call.requireNoFields();
        String name = call.getIdParameter("name");
        Commands.commitCommand(service, receivers.createDiscardCommand(name, call.findParameter("cursor")));
        LOGGER.warn("User {} discarded the undelivered notifications of receiver {}", call.getUserName(), name);
        return receivers.listReceivers();
    }
}
