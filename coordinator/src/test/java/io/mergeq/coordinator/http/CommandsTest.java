package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ApiError;
import io.mergeq.core.command.Rejection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommandsTest {
    @ParameterizedTest
    @EnumSource
    void errorHasARetryDelayExactlyIfARetryCanSucceed(Rejection.Reason reason) {
        ApiError error =
                Commands.convertRejection(new Rejection(reason, "message")).getError();

        assertThat(error.retryAfterMs() != null).isEqualTo(error.code().isRetryable());
    }
}
