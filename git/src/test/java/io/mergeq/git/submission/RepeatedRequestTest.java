package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedRequestTest {
    private static final SubmissionResult FIRST = new SubmissionResult.Accepted(new ChangeId("a"));

    private final TestQueue queue;

    RepeatedRequestTest(@TempDir Path directory) throws IOException {
        queue = new TestQueue(directory);
    }

    @Test
    void requestThatWasAnsweredWithAnotherIdHasNoLaterEffect() throws IOException {
        queue.submitNewBranch("a", "main", Map.of("file", "1"));
        assertThat(queue.submitRef("again", "a")).isEqualTo(FIRST);
        queue.executeCommand(new Command.CancelChange(new ChangeId("a"), "mei", false));
        queue.restoreFromSnapshot();
        assertThat(queue.submitRef("again", "a")).isEqualTo(FIRST);

        queue.remote.createBranch("a", "a", Map.of("file", "2"));
        assertThat(queue.submitRef("again", "a")).isInstanceOf(SubmissionResult.Rejected.class);
        assertThat(queue.readSubmissionLog(null).submissions()).isEmpty();
    }

    @Test
    void concurrentRequestWithTheSameIdAndAnotherCommitIsRefused() throws IOException {
        queue.remote.createBranch("a", "main", Map.of("file", "1"));
        queue.interleavedActions.add(() -> {
            queue.remote.createBranch("a", "a", Map.of("file", "2"));
            return queue.createSubmitter("other").submitBranch(TestQueue.createRequest("a", "a"));
        });

        assertThat(queue.submitRef("a", "a")).isInstanceOf(SubmissionResult.Rejected.class);
    }
}
