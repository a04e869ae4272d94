package io.mergeq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    private final Backoff backoff = new Backoff(100, 500);

    @Test
    void delayDoublesUpToTheLimitUntilItIsReset() {
        assertThat(Stream.generate(backoff::takeDelayMs).limit(5)).containsExactly(100L, 200L, 400L, 500L, 500L);
        backoff.resetDelay();
        assertThat(backoff.takeDelayMs()).isEqualTo(100);
    }

    @Test
    void jitterShortensTheDelayByAtMostAHalf() {
        Random random = new Random(1);
        List<Long> delaysMs = Stream.generate(() -> backoff.takeJitteredDelayMs(random))
                .limit(100)
                .skip(3)
                .distinct()
                .toList();
        assertThat(delaysMs).hasSizeGreaterThan(50).allMatch(delayMs -> delayMs >= 250 && delayMs <= 500);
    }
}
