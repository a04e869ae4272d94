package io.mergeq.coordinator.notifications;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookClientTest {
    @AutoClose
    private final StubReceiver receiver = new StubReceiver();

    @Test
    void signatureMatchesTheTestVectorOfStandardWebhooks() {
        byte[] key = Base64.getDecoder().decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");

        assertThat(WebhookClient.computeSignature(
                        key, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, "{\"test\": 2432232314}"))
                .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }

    @ParameterizedTest
    @CsvSource({"30, 30", "-5, 0", "999999999999, 3600", "soon, 0", "'Thu, 01 Jan 1970 00:02:00 GMT', 120"})
    void parsesAndBoundsRetryAfter(String header, long expectedSeconds) {
        assertThat(WebhookClient.parseRetryAfter(header, Instant.EPOCH)).hasSeconds(expectedSeconds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Cannot POST " + StubReceiver.SECRET_PATH, "hidden_path"})
    void failureOmitsABodyThatRepeatsTheUrl(String body) throws InterruptedException {
        receiver.response = new StubReceiver.Response(404, Map.of(), body);

        assertThat(describeFailure()).isEqualTo("status 404");
    }

    @Test
    void followsNoRedirect() throws InterruptedException {
        receiver.response = new StubReceiver.Response(307, Map.of("Location", "/other"), "x".repeat(1 << 20));

        assertThat(describeFailure()).isEqualTo("status 307");
        assertThat(receiver.requests).hasSize(1);
    }

    private String describeFailure() throws InterruptedException {
        return new WebhookClient(NotificationFixture.createConfig(receiver.getUrl()))
                .sendNotification(new Notification("id", "test", 0, "text", "url"))
                .orElseThrow()
                .description();
    }
}
