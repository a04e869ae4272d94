package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The log stores commands, so every release must derive the same transitions from them. */
class ReplayCompatibilityTest {
    /** Computed with the core of commit c6d56b6. After a change to the generators, compute it with that jar again. */
    private static final long RELEASED_CHECKSUM = 748297912L;

    @Test
    void appliesCommandsExactlyAsTheFirstRelease() {
        assertThat(RandomReplay.computeChecksum(0, 100)).isEqualTo(RELEASED_CHECKSUM);
    }
}
