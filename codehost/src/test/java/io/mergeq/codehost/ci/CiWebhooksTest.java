package io.mergeq.codehost.ci;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CiWebhooksTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'context': 'ci/linux', 'sha': 'abc'}",
                "{'check_run': {'head_sha': 'abc'}}",
                "{'check_suite': {'head_sha': 'abc'}}",
                "{'workflow_job': {'head_sha': 'abc'}}",
                "{'workflow_run': {'head_sha': 'abc'}}"
            })
    void resultNamesItsCommit(String body) throws IOException {
        assertThat(CiWebhooks.findCommit(body.replace('\'', '"').getBytes(UTF_8)))
                .contains("abc");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'ref_type': 'branch', 'sha': 'abc'}",
                "{'pull_request': {'head': {'sha': 'abc'}}}",
                "{'check_run': null}",
                "[]",
                ""
            })
    void otherEventNamesNoCommit(String body) throws IOException {
        assertThat(CiWebhooks.findCommit(body.replace('\'', '"').getBytes(UTF_8)))
                .isEmpty();
    }
}
