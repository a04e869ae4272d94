package io.mergeq.codehost;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.Token;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class WebhookHintTest {
    /** Test case 2 of RFC 4231. */
    @Test
    void signatureIsTheHmacOfTheBody() {
        byte[] body = "what do ya want for nothing?".getBytes(UTF_8);
        String signature = "sha256=5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843";
        assertThat(WebhookHint.isAuthentic(new Token("Jefe"), body, signature)).isTrue();
        assertThat(WebhookHint.isAuthentic(new Token("other"), body, signature)).isFalse();
        assertThat(WebhookHint.isAuthentic(new Token("Jefe"), body, null)).isFalse();
    }

    @Test
    void hintNamesThePullRequestOrTheCommitOfAnotherCheck() throws IOException {
        assertThat(parseHint("{'pull_request': {'number': 7, 'labels': [{'name': 'land'}]}}"))
                .isEqualTo(new WebhookHint(7, true, ""));
        assertThat(parseHint("{'action': 'label_updated', 'pull_request': {'number': 7, 'labels': []}}")
                        .mayBeLabelled())
                .isTrue();
        assertThat(parseHint("{'pull_request': {'number': 7, 'merged': true, 'labels': [{'name': 'land'}]}}"))
                .isEqualTo(new WebhookHint(0, false, ""));
        assertThat(parseHint("{'sha': 'abc', 'context': 'ci'}").commit()).isEqualTo("abc");
        assertThat(parseHint("{'check_run': {'head_sha': 'abc', 'name': 'ci'}}").commit())
                .isEqualTo("abc");
        assertThat(parseHint("{'check_run': {'head_sha': 'abc', 'name': 'mergeq'}}")
                        .commit())
                .isEmpty();
        assertThat(parseHint("{'sha': 'abc', 'context': 'mergeq'}").commit()).isEmpty();
    }

    private static WebhookHint parseHint(String json) throws IOException {
        return WebhookHint.parse(json.replace('\'', '"').getBytes(UTF_8), "land");
    }
}
