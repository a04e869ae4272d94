package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
    @Test
    void returnsNoPortTwiceBeforeItIsBound() {
        List<Integer> ports = Stream.generate(() -> LoopbackPorts.findFreeRange(2))
                .limit(150)
                .flatMap(first -> Stream.of(first, first + 1))
                .toList();

        assertThat(ports).doesNotHaveDuplicates().allMatch(LoopbackPorts::isFree);
    }
}
