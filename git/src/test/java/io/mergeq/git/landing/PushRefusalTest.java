package io.mergeq.git.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.GitResult;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushRefusalTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "true | error: RPC failed; HTTP 504 curl 22 The requested URL returned error: 504 | ''",
                "true | [remote rejected] (unpacker error) | fatal: write error: No space left on device",
                "true | [rejected] (stale info) | ''",
                "false | error: RPC failed; HTTP 413 curl 22 The requested URL returned error: 413 | ''",
                "false | [remote rejected] (pre-receive hook declined) | the test of this commit timed out"
            })
    void onlyErrorsOfTheInfrastructureAreResourceErrors(boolean expected, String status, String remoteLine) {
        assertThat(new PushRefusal(status, List.of(remoteLine)).isResourceError())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "false | * | [new reference]",
                "false | ! | [rejected] (stale info)",
                "false | ! | [remote rejected] (cannot lock ref 'refs/heads/declined')",
                "true | ! | [remote rejected] (pre-receive hook declined)"
            })
    void onlyTheSummaryOfARejectedRefShowsAHook(boolean expected, String flag, String summary) {
        String output = "To /git/declined.git\n" + flag + "\tabc:refs/heads/declined\t" + summary + "\nDone\n";

        assertThat(PushRefusal.findRejection(new GitResult("push", 1, output, ""))
                        .filter(PushRefusal::isDeclinedByHook)
                        .isPresent())
                .isEqualTo(expected);
    }
}
