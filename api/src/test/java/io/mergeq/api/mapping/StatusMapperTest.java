package io.mergeq.api.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.Hold;
import io.mergeq.api.VerdictDetail;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import java.util.Arrays;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class StatusMapperTest {
    @Test
    void apiEnumsHaveTheConstantsOfTheCore() {
        assertSameNames(BuildKind.values(), BuildDetail.Kind.values());
        assertSameNames(BuildState.values(), BuildDetail.State.values());
        assertSameNames(BuildResult.values(), BuildDetail.Result.values());
        assertSameNames(CancelReason.values(), BuildDetail.Cancellation.values());
        assertSameNames(FailureReason.values(), VerdictDetail.Reason.values());
        // Clients of release 0.4 refuse an unknown hold reason, so the API omits this one.
        assertSameNames(EnumSet.complementOf(EnumSet.of(HoldReason.CONTAINED)).toArray(Enum[]::new), Hold.values());
    }

    private static void assertSameNames(Enum<?>[] expected, Enum<?>[] actual) {
        assertThat(Arrays.toString(actual)).isEqualTo(Arrays.toString(expected));
    }
}
