package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class WaitLimitTest {
    private final WaitLimit limit = new WaitLimit();

    @Test
    void oneSourceTakesAQuarterOfTheWritesAndAllTogetherThreeQuarters() {
        assertThat(countAdmittedWaits(0, depth -> "hanging")).isEqualTo(ApiLimits.MAX_REQUESTS_IN_FLIGHT / 4);
        assertThat(countAdmittedWaits(0, depth -> "source" + depth))
                .isEqualTo(ApiLimits.MAX_REQUESTS_IN_FLIGHT / 4 * 3);
    }

    /** Nests waits until one is refused. */
    private int countAdmittedWaits(int depth, IntFunction<String> sources) {
        try {
            return limit.runAction(
                    sources.apply(depth),
                    () -> countAdmittedWaits(depth + 1, sources),
                    () -> new ApiException(ErrorCode.OVERLOADED, "refused"));
        } catch (ApiException e) {
            return depth;
        }
    }
}
