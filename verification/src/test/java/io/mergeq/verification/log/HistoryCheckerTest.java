package io.mergeq.verification.log;

import static io.mergeq.simulator.TestWorkloads.createChange;
import static io.mergeq.simulator.TestWorkloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.simulation.Defect;
import io.mergeq.simulator.workload.Workload;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCheckerTest {
    private static final Workload WORKLOAD =
            createWorkload(createChange("a", 0), createChange("b", 10, Defect.of("t")));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            P1 | accepted twice | accept a; accept a
            P1 | never accepted | speculative 1 a
            P1 | never accepted | accept a; speculative 1 a +x
            P1 | not final | accept a
            P1 | already final | accept a; speculative 1 a; passed 1; land a 1; land a 1
            P1 | already final | accept a; cancel_change a; fail a
            P2 | not a passed build | accept a; speculative 1 a; land a 1
            P2 | not a passed build | accept a; speculative 1 a; failed 1; land a 1
            P2 | not a passed build | accept a; accept b; speculative 1 b +a; passed 1; land a 1
            P2 | lands from probe | accept a; probe 1 a; passed 1; land a 1
            P2 | do not hold | accept a; accept b; speculative 1 b +a; passed 1; land b 1
            P2 | do not hold | accept a; accept b; speculative 1 b -a; passed 1; land b 1
            P2 | do not hold | accept a; accept b; speculative 1 b +a; passed 1; cancel_change a; land b 1
            P2 | do not hold | accept a; accept b; speculative 1 a; speculative 2 b -a; passed 2; passed 1; land a 1; land b 2
            P2 | without its parent | accept a; cancel_change a; stack b a; speculative 1 b; passed 1; land b 1
            P2 | differ from | accept a; accept b; speculative 1 b
            P2 | differ from | accept a *; accept b; speculative 1 b
            P2 | differ from | accept a; accept b *; speculative 1 b
            P2 | differ from | accept a u; accept b; speculative 1 b +a
            P2 | both outcomes | accept a; accept b; speculative 1 b +a -a
            P2 | pending ancestors | accept a; stack b a; probe 1 b
            P2 | differ from | accept a u; accept b; probe 1 b +a
            P2 | differ from | accept a; accept b; move b a; speculative 1 a
            P2 | ahead of its stack parent | accept a; stack b a; move b a
            P2 | do not hold | accept a; accept b; speculative 1 a; move b a; passed 1; land a 1
            P2 | do not hold | accept a; accept b; speculative 1 b +a; passed 1; move a; land b 1
            P2 | reordered | accept a; accept b; accept c; speculative 1 c +a +b; passed 1; speculative 2 b -a; passed 2; move b a; land b 2; speculative 3 a; passed 3; land a 3; land c 1
            P1 | another change in the queue | accept a; accept b; cancel_change a; move b a
            P5 | not cancelled | accept a; accept b; speculative 1 b +a; move b a; speculative 2 b
            P5 | not cancelled | accept a; accept b; probe 1 b +a; cancel_change a; speculative 2 b
            P6 | duplicates 1 | budget 9; accept a; hedge 1 a; hedge 2 a; hedge 3 a; hedge 4 a; hedge 5 a
            P6 | duplicates 1 | accept a; accept b; speculative 1 a; move b a; speculative 2 a -b
            P1 | never accepted | accept b; group 1 x,b
            P2 | only part of | accept a; accept b; group 1 a,b; passed 1; land a 1; at 1; land b 1
            P2 | only part of | accept a; accept b u; group 1 a,b; passed 1; land b 1; cancel_change a
            P2 | only part of | accept a; accept b u; group 1 a,b; speculative 2 b; passed 1; passed 2; land a 1; land b 2
            P2 | ahead of its dependencies | accept a; accept b; group 1 a,b; passed 1; land b 1; land a 1
            P2 | ahead of its dependencies | accept d; accept a; accept b; group 1 a,b -d; passed 1; land a 1; land b 1
            P2 | not a passed build | accept a; accept b; group 1 a,b; failed 1; land a 1; land b 1
            P2 | not a passed build | accept a; accept b; accept c; group 1 a,b; passed 1; land c 1
            P2 | lands from probe | accept a; accept b; group_probe 1 a,b; passed 1; land a 1; land b 1
            P2 | no longer counts | accept a; accept b; group 1 a,b; passed 1; cancel_change b; land a 1
            P2 | no longer counts | accept a; accept b; group 1 a,b; passed 1; hold b; release b; land a 1; land b 1
            P2 | no longer counts | accept a; accept b; group 1 a,b; invalidate b; passed 1; land a 1; land b 1
            P2 | mainline gains [a] | accept d; accept a; accept b u; group 1 a,b +d; passed 1; cancel_change d; land a 1; land b 1
            P2 | mainline gains [d, b] | accept d u; accept a; accept b u; group 1 a,b -d; passed 1; speculative 2 d; passed 2; land d 2; land a 1; land b 1
            P2 | mainline gains [d, b] | accept a u; accept b *; group 1 a,b; passed 1; accept d v; move d a; speculative 2 d; passed 2; land d 2; land a 1; land b 1
            P2 | mainline gains [b, a] | accept a; accept b; group 1 a,b; passed 1; move b a; speculative 2 b; passed 2; land b 2; land a 1
            P2 | differ from | accept d u; accept a u; accept b; group 1 a,b
            P2 | in its order | accept a; accept b; group 1 b,a
            P2 | in its order | accept a; accept b; hold a; group 1 a,b
            P2 | pending ancestors | accept a; stack b a; hold a; hold b; group_probe 1 b
            P2 | includes the final change | accept a; accept b; cancel_change a; group_probe 1 b +a
            P5 | not cancelled | accept a; accept b u; group 1 a,b; cancel_change a; speculative 2 b
            P5 | not cancelled | accept a; accept b u; group 1 a,b; hold a; speculative 2 b
            P5 | not cancelled | accept a; accept b; group 1 a,b; move b a; speculative 2 b
            P5 | not cancelled | accept d; accept a; accept b u; group 1 a,b +d; cancel_change d; speculative 2 b
            P5 | not cancelled | accept d; accept a; accept b u; group 1 a,b -d; speculative 2 d; passed 2; land d 2; speculative 3 b
            P5 | not cancelled | accept a; accept b; hold a; group_probe 1 a,b; release a; cancel_change a; speculative 2 b
            P5 | not cancelled | accept a; group_probe 1 a; speculative 2 a; passed 2; land a 2; accept b
            P5 | final change | accept a; accept b; cancel_change a; group_probe 1 a,b
            P6 | duplicates 1 | accept a; accept b; group 1 a,b; group 2 a,b
            P6 | duplicates 1 | accept a; hold a; group_probe 1 a; release a; group_probe 2 a
            P3 | budget of 2 | accept a; accept b; group 1 a,b; group_probe 2 a; group_probe 3 b
            failures | without a failed build | accept a u; accept b; group 1 a,b; failed 1 t; fail b
            log | must be distinct | accept a; group_probe 1 a,a
            P2 | mainline_index | accept a; speculative 1 a; passed 1; land a 1 0; accept b; speculative 2 b; passed 2; land b 2 0
            P3 | budget of 2 | accept a; speculative 1 a; hedge 2 a; probe 3 a
            P3 | budget of 2 | accept a; speculative 1 a; in x; accept b; speculative 2 b; in y; accept c; speculative 3 c
            P3 | max_slots of 1 | max_slots x 1; in x; accept a; speculative 1 a; hedge 2 a
            P1 | accepted twice | accept a; in x; accept a
            P1 | never accepted | accept a; in x; accept b; speculative 1 b +a
            P1 | log in queue x | in x; accept a; in default; remove_queue x
            P6 | reused | accept a; speculative 1 a; in x; accept b; speculative 1 b
            P3 | budget of 1 | budget 1; accept a; speculative 1 a; cancel 1; speculative 2 a
            P5 | not cancelled | accept a; accept b; speculative 1 b +a; cancel_change a; speculative 2 b
            P5 | not cancelled | accept a; accept b; speculative 1 a; speculative 2 b -a; passed 1; land a 1; at 1; cancel 2
            P5 | not cancelled | accept a; speculative 1 a; cancel_change a; passed 1
            P5 | final change | accept a; cancel_change a; speculative 1 a
            P6 | duplicates 1 | accept a; speculative 1 a; speculative 2 a
            P6 | duplicates 1 | accept a; accept b; speculative 1 b -a; cancel_change a; speculative 2 b
            P6 | is reused | accept a; speculative 1 a; lost 1; speculative 1 a
            P6 | holds no slot | accept a; speculative 1 a; lost 1; passed 1
            P6 | holds no slot | cancel 1
            P6 | without a request | accept a; speculative 1 a; cancelled 1
            P6 | never released | accept a; speculative 1 a; cancel_change a; cancel 1
            failures | without a failed build | accept a; fail a
            failures | without a failed build | accept a; accept b; speculative 1 b +a; failed 1 t; cancel_change a; fail b
            failures | without a failed build | accept a; accept b; probe 1 b; failed 1 t; fail b
            failures | without a failed build | accept a u; accept b t u; speculative 1 b +a; failed 1; fail b
            failures | despite a passed build | accept a; speculative 1 a; hedge 2 a; failed 1; passed 2; fail a
            failures | repeatedly lost | accept a; speculative 1 a; lost 1; fail a builds_lost
            failures | no check of | accept a; speculative 1 a; at 1; failed 1 t; speculative 2 a; failed 2 t; confirm a -1 -2; fail a
            failures | no check of | accept a; speculative 1 a; at 1; failed 1 t; check 2 u; passed 2; speculative 3 a; failed 3 t; confirm a -1 -3 +2; fail a
            failures | no check of | accept a; speculative 1 a; check 2 t; passed 2; hedge 3 a; at 1; failed 1 t; failed 3 t; confirm a -1 -3 +2; fail a
            failures | has not passed | accept a; speculative 1 a; at 1; failed 1 t; check 2 t; failed 2 t; speculative 3 a; failed 3 t; confirm a -1 -3 +2; fail a
            failures | second failure | accept a; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; confirm a -1 -1 +2; fail a
            failures | second failure | accept a; speculative 1 a; hedge 2 a; at 1; failed 1 t; failed 2 t; at 2; check 3 t; passed 3; confirm a -1 -2 +3; fail a
            failures | second failure | accept a; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; speculative 3 a @unproven; failed 3 t; confirm a -1 -3 +2; fail a
            failures | assumptions held | accept p; accept a; speculative 1 a +p; at 1; failed 1 t; check 2 t; passed 2; speculative 3 a -p; failed 3 t; speculative 4 p; passed 4; land p 4; confirm a -1 -3 +2; fail a
            failures | no check has passed | accept a t u; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; speculative 3 a; failed 3 u; confirm a -1 -3 +2; fail a
            failures | no check has passed | accept a t u; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; speculative 3 a; failed 3; confirm a -1 -3 +2; fail a
            failures | no valid failure | accept a; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; accept b; speculative 3 b -a; failed 3 t; confirm a -1 -3 +2; fail a
            failures | lost in a row | accept a; speculative 1 a; lost 1; check 2 t; passed 2; speculative 3 a; lost 3; confirm a -1 -3 +2; fail a builds_lost
            failures | without named evidence | accept a; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; speculative 3 a; failed 3 t; confirm a -1 -3 +2; fail a; accept b; speculative 4 b; failed 4 t; fail b
            log | time_s decreases | at 5; accept a; at 4; cancel_change a
            log | unknown result | accept a; speculative 1 a; skipped 1
            """)
    void rejectsInvalidLog(String promiseId, String message, String script) {
        assertViolation(HistoryChecker.forCluster(0), promiseId, message, script);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            workload | not the next change | at 10; accept b
            workload | submit_s | accept a; accept b
            workload | not in the queue that | in x; accept a
            workload | submit_s | at 5; accept a
            workload | never accepted | accept a; speculative 1 a; at 100; passed 1; land a 1
            workload | is cancelled before | accept a; cancel_change a
            P3 | differs from | budget 3
            builds | expected PASSED | accept a; speculative 1 a; at 100; failed 1 t
            builds | expected FAILED [t] | accept a; at 10; accept b; probe 1 b; at 110; passed 1
            builds | expected FAILED [t] | accept a; at 10; accept b; probe 1 b; at 110; failed 1 u
            builds | stops at 100 | accept a; speculative 1 a; at 99; passed 1
            builds | stops at 30 | accept a; speculative 1 a; cancel 1; cancelled 1
            builds | stops at 30 | accept a; speculative 1 a; cancel 1; at 31; cancelled 1
            builds | has a result | accept a; speculative 1 a; at 90; cancel 1; at 100; passed 1
            builds | is lost | accept a; speculative 1 a; lost 1
            """)
    void rejectsLogThatContradictsItsWorkload(String promiseId, String message, String script) {
        assertViolation(HistoryChecker.forSimulation(WORKLOAD), promiseId, message, script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "accept a; speculative 1 a; cancel 1; speculative 2 a; cancelled 1; passed 2; land a 2",
                "accept a; speculative 1 a; hedge 2 a; budget 1; passed 2; land a 2; cancel 1; cancelled 1",
                "accept a u; accept b t u; speculative 1 b +a; failed 1 t; fail b; cancel_change a",
                "accept a; accept b; speculative 1 a; probe 2 b; passed 1; land a 1; at 9; passed 2; cancel_change b",
                "accept a; accept b; speculative 1 b -a; passed 1; move b a; land b 1; cancel_change a",
                "accept a; accept b; probe 1 b +a; probe 2 b; passed 1; passed 2; cancel_change b; cancel_change a",
                "accept a t u; speculative 1 a; at 1; failed 1 t; check 2 t; passed 2; speculative 3 a; failed 3 u; confirm a -1 -3 +2 legacy; fail a",
                "accept a; speculative 1 a; at 1; failed 1 t; check 2 *; passed 2; speculative 3 a; failed 3 t; confirm a -1 -3 +2; fail a",
                "accept a *; in x; accept b; speculative 1 b; passed 1; land b 1 0; in default; speculative 2 a; passed 2; land a 2 0",
                "in x; accept a; speculative 1 a; passed 1; land a 1 0; in default; remove_queue x; in x; accept b; speculative 2 b; passed 2; land b 2 0",
                "accept a; stack b a; accept c u; group 1 a,b,c; passed 1; land a 1; land b 1; land c 1",
                "accept a; accept b; accept c; group 1 a,b,c; speculative 2 a; passed 2; land a 2; at 1; passed 1; land b 1; land c 1",
                "accept d; accept a; accept b u; group 1 a,b -d; passed 1; hold d; land a 1; land b 1; release d; cancel_change d",
                "accept d u; accept e v; accept a *; accept b; group 1 a,b +d +e; passed 1; speculative 2 e; passed 2; land e 2; speculative 3 d; passed 3; land d 3; land a 1; land b 1",
                "accept a; accept b; hold a; group_probe 1 a +b; hold b; release a; at 1; passed 1; release b; cancel_change a; cancel_change b",
                "accept a; cancel_change a; stack b a; fail b"
            })
    void acceptsValidLog(String script) {
        CheckReport report = HistoryChecker.forCluster(0).checkLog(LogScript.parseLog(script));

        assertThat(report.violation()).isNull();
        assertThat(report.promises())
                .extracting(Promise::id)
                .contains("P1", "P2", "P3", "P5", "P6")
                .doesNotContain("builds");
    }

    @ParameterizedTest
    @CsvSource({
        "32,w0,w1,w2,true",
        "30,w0,w1,w2,false",
        "32,w0,w1,w1,false",
        "32,w0,w1,unproven,false",
    })
    void acceptsOnlyAQuorumOfThreeProvenWorkersInALargeFarm(
            int workerCount, String first, String second, String third, boolean expected) {
        String script = IntStream.range(0, workerCount)
                        .mapToObj(
                                index -> "accept c%1$d; speculative c%1$d c%1$d @w%1$d; passed c%1$d; land c%1$d c%1$d;"
                                        .formatted(index))
                        .collect(Collectors.joining())
                + "accept a; speculative 1 a @%s; at 1; failed 1 t; check 2 t; passed 2;".formatted(first)
                + "speculative 3 a @%s; hedge 4 a @%s; failed 3 t; failed 4 t;".formatted(second, third)
                + "confirm a -1 -3 -4 +2; fail a";

        if (expected) {
            acceptsValidLog(script);
        } else {
            assertViolation(HistoryChecker.forCluster(0), "failures", "second failure", script);
        }
    }

    @Test
    void toleratesDelaysAndLostBuildsOnlyInReplays() {
        String script =
                "at 20; accept a; accept b; speculative 1 a; lost 1; speculative 2 a; at 118; passed 2; land a 2;"
                        + "speculative 3 b; at 300; failed 3 t; fail b";

        assertThat(HistoryChecker.forReplay(WORKLOAD, 5)
                        .checkLog(LogScript.parseLog(script))
                        .violation())
                .isNull();
        assertViolation(HistoryChecker.forReplay(WORKLOAD, 1), "builds", "at event 7 (time_s 118.000)", script);
        assertViolation(HistoryChecker.forSimulation(WORKLOAD), "workload", "submit_s", script);
    }

    private static void assertViolation(HistoryChecker checker, String promiseId, String message, String script) {
        assertThat(checker.checkLog(LogScript.parseLog(script)).violation())
                .asString()
                .startsWith(promiseId + " is violated")
                .contains(message);
    }
}
