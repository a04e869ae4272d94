package io.mergeq.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    @Test
    void responseWithoutLostWorkersHasNone() throws IOException {
        assertThat(ApiJson.MAPPER
                        .readValue("{\"workers\":[],\"drained_workers\":[]}", ClusterStatus.class)
                        .lostWorkers())
                .isEmpty();
    }
}
