package io.mergeq.coordinator.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DuplicateNameDetectorTest {
    private final DuplicateNameDetector detector = new DuplicateNameDetector();

    /** Each character of {@code renewals} is the session of one renewal. */
    @ParameterizedTest
    @CsvSource({"abababababababababab, 1", "abcabcabcabcabcabc, 1", "aaaababbbbbbbbbbbbbb, 0", "abcdefghijklmnopqrst, 0"
    })
    void reportsANameOnceAndOnlyIfItsSessionsKeepAlternating(String renewals, long expectedCount) {
        long reportCount = renewals.chars()
                .mapToObj(id -> new WorkerSession(new SessionId(Character.toString(id)), "worker", 1, 0, false))
                .filter(detector::recordRenewal)
                .count();

        assertThat(reportCount).isEqualTo(expectedCount);
    }
}
