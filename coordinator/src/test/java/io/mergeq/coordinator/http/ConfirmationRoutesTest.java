package io.mergeq.coordinator.http;

import static io.mergeq.coordinator.http.ServerFixture.assertErrorCode;
import static io.mergeq.coordinator.http.ServerFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ConfirmationRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.Hold;
import io.mergeq.api.client.QueueClient;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.RulesVersion;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfirmationRoutesTest {
    private static final ConfirmationRequest ALL = new ConfirmationRequest(null, true);

    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private final QueueClient alice = server.client;
    private final QueueClient bob = server.createClient("bob");

    @BeforeEach
    void holdChangesOfTwoUsers() {
        alice.submitChange(createRequest("a1", "x"));
        alice.submitChange(createRequest("a2", "x"));
        bob.submitChange(createRequest("b", "x"));
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V5));
        server.service.applyCommand(new Control.RequireConfirmation("restore"));
    }

    @Test
    void statusAndExplanationNameTheHoldAndItsCommand() {
        assertThat(alice.getQueueSummary().unconfirmedCount()).isEqualTo(3);
        assertThat(alice.explainChange("a1", Duration.ZERO).nextStep().text())
                .contains("The author should act.", "mergeq confirm a1");
    }

    @Test
    void userConfirmsOnlyOwnChangesAndAnAdministratorAll() {
        assertErrorCode(ErrorCode.PERMISSION_DENIED, () -> confirmChanges(alice, "a1", "b"));
        assertThat(confirmChanges(alice, "a2")).containsExactly("a2");
        assertThat(confirmChanges(alice, "a2")).isEmpty();
        assertThat(alice.confirmChanges(ALL).confirmed()).containsExactly("a1");
        assertThat(listUnconfirmedIds()).containsExactly("b");

        assertThat(server.createClient("admin").confirmChanges(ALL).confirmed()).containsExactly("b");
        assertThat(listUnconfirmedIds()).isEmpty();
    }

    @Test
    void unknownOrCancelledChangeRefusesTheWholeRequest() {
        alice.cancelChange("a2");

        assertErrorCode(ErrorCode.NOT_FOUND, () -> confirmChanges(alice, "a1", "absent"));
        assertErrorCode(ErrorCode.CHANGE_FINAL, () -> confirmChanges(alice, "a1", "a2"));
        assertThat(listUnconfirmedIds()).containsExactly("a1", "b");
    }

    @Test
    void submitterConfirmsWithTheSameSubmission() {
        alice.submitChange(createRequest("a1", "x"));
        alice.submitChanges(List.of(createRequest("a2", "other")));
        bob.submitChanges(List.of(createRequest("b", "x")));

        assertThat(listUnconfirmedIds()).containsExactly("a2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{}", "{'all':false}", "{'changes':[]}", "{'changes':[null]}", "{'changes':['a1'],'all':true}"})
    void ambiguousRequestConfirmsNothing(String body) throws Exception {
        assertThat(server.sendPost("/v1/change-confirmations", body).statusCode())
                .isEqualTo(400);
        assertThat(listUnconfirmedIds()).hasSize(3);
    }

    private static List<String> confirmChanges(QueueClient client, String... ids) {
        return client.confirmChanges(new ConfirmationRequest(List.of(ids), null))
                .confirmed();
    }

    private List<String> listUnconfirmedIds() {
        return Stream.of("a1", "a2", "b")
                .filter(id -> alice.getChange(id).holdReason() == Hold.UNCONFIRMED)
                .toList();
    }
}
