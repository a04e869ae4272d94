package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReuseCheckTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            has not reported | accept a t u; speculative 1 a; failed 1 u; speculative 2 a =1:t
            has not reported | accept a t u; accept b t u; speculative 1 a; failed 1 u +t; speculative 2 b +a =1:t
            may skip the cause | accept a t u; speculative 1 a; failed 1 +t; speculative 2 a =1:t
            has all targets | accept a *; speculative 1 a; failed 1 u +t; speculative 2 a =1:t
            had other changes | accept d t; accept a t u; probe 1 a; passed 1 +t; speculative 2 a +d =1:t
            had other changes | accept d t; accept a t u; probe 1 a; passed 1 +t; speculative 2 d; passed 2; land d 2; speculative 3 a =1:t
            had other changes | reuse TRUSTED; accept d t; accept a t u; probe 1 a +d; passed 1 +t; speculative 2 a -d =1:t
            change on all targets | accept d *; accept a t u; probe 1 a +d; passed 1 +t; speculative 2 a +d =1:t
            must not trust | accept d u; accept a t u; probe 1 a +d; passed 1 +t; speculative 2 a -d =1:t
            must not trust | reuse OFF; accept a t u; probe 1 a; passed 1 +t; speculative 2 a =1:t
            void pass | accept a t u; probe 1 a; pushed t; passed 1 +t; speculative 2 a =1:t
            void pass | accept a t u; probe 1 a; broken t; passed 1 +t; speculative 2 a =1:t
            void pass | accept a t u; probe 1 a @w; passed 1 +t; quarantine w; speculative 2 a =1:t
            is void | accept a t u; probe 1 a; passed 1 +t; speculative 2 a =1:t; broken t; passed 2; land a 2
            is void | accept a t u; probe 1 a; failed 1 u +t; speculative 2 a =1:t; discard a 1; passed 2; land a 2
            further pass | accept a t u; probe 1 a; passed 1 +t; speculative 2 a =1:t; hedge 3 a =1:t; passed 2; passed 3; land a 3
            """)
    void reportsInvalidReuse(String expectedMessage, String script) {
        Violation violation = findViolation(script);

        assertThat(violation.promise().id()).isEqualTo("P2");
        assertThat(violation.message()).contains(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "accept a t u; speculative 1 a; failed 1 u +t; speculative 2 a =1:t; broken v; passed 2; land a 2",
                "accept d u; accept a t u; probe 1 a; passed 1 +t; speculative 2 d; passed 2; land d 2; speculative 3 a =1:t",
                "accept d t; accept a t u; probe 1 a +d; passed 1 +t; speculative 2 d; passed 2; land d 2; speculative 3 a =1:t",
                "reuse TRUSTED; accept d u; accept a t u; probe 1 a +d; passed 1 +t; cancel_change d; speculative 2 a =1:t"
            })
    void acceptsValidReuse(String script) {
        assertThat(findViolation(script)).isNull();
    }

    private static Violation findViolation(String script) {
        HistoryChecker checker = HistoryChecker.forCluster(0.01);
        LogScript.parseLog(script).forEach(checker::checkEntry);
        return checker.getReport().violation();
    }
}
