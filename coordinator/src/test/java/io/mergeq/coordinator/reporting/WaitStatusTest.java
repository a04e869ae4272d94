package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.coordinator.landing.FailureIsolation;
import io.mergeq.core.model.ChangeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitStatusTest {
    @Test
    void headlineOmitsTheOutputOfAHook() {
        String output = "secret token\nremote: secret. Another secret";
        for (String summary : List.of(
                "Nothing lands while the git remote fails: " + output,
                "A build passed, but " + FailureIsolation.formatProblem(new ChangeId("pr-1-1"), output))) {
            assertThat(new WaitStatus(WaitReason.REMOTE_ERROR, summary).formatHeadline())
                    .doesNotContain("secret");
        }
    }
}
