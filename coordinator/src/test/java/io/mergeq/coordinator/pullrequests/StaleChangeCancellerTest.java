package io.mergeq.coordinator.pullrequests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitChange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleChangeCancellerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsOnlyForThePauseOfARestore(boolean isRestored) {
        InMemoryQueueService service = new InMemoryQueueService();
        ChangeId id = new ChangeId("branch");
        service.applyCommand(new Command.InitializeQueue(1));
        service.applyCommand(new Command.SubmitChange(new Submission(
                new ChangeSpec(id, "ada", "", List.of("x"), 1, null),
                new GitChange("branch", "a".repeat(40), List.of("b".repeat(40))).toPayload(),
                "ada",
                "")));
        service.applyCommand(new Control.PauseLanding("reason", isRestored ? RestoredQueue.ACTOR : "ada", false));
        PullRequestRepository inspectedRepository =
                Reflection.newProxy(PullRequestRepository.class, (proxy, method, arguments) -> true);
        StaleChangeCanceller canceller = new StaleChangeCanceller(service, inspectedRepository, /* connected= */ true);
        assertThat(canceller.tryCancelChanges()).isEqualTo(!isRestored);
        assertThat(service.getHistory().findChange(id) == null).isEqualTo(isRestored);

        service.applyCommand(new Control.ResumeLanding("ada"));

        assertThat(canceller.tryCancelChanges()).isTrue();
        assertThat(service.getHistory().findChange(id)).isNotNull();
    }
}
