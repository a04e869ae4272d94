package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowingBloomFilterTest {
    @Test
    void keepsEveryValueAndFewOthersWhileItGrows() {
        GrowingBloomFilter filter = new GrowingBloomFilter();

        IntStream.range(0, 200_000).forEach(index -> filter.addValue("added-" + index));

        assertThat(IntStream.range(0, 200_000).allMatch(index -> filter.mightContain("added-" + index)))
                .isTrue();
        assertThat(IntStream.range(0, 100_000)
                        .filter(index -> filter.mightContain("other-" + index))
                        .count())
                .isLessThan(100);
    }
}
