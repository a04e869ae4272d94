package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergeq.api.ApiException;
import io.mergeq.coordinator.QueueService;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadExecutorTest {
    @Test
    void readThatResumesAfterTheStopIsUnavailable() {
        ReadExecutor reads = new ReadExecutor(
                Reflection.newProxy(QueueService.class, (proxy, method, arguments) -> new CompletableFuture<>()));
        CompletableFuture<String> longPoll = new CompletableFuture<>();
        CompletableFuture<String> response = longPoll.thenCompose(event -> reads.runLocalRead(() -> event));

        reads.close();
        longPoll.complete("event");

        assertThatThrownBy(response::join)
                .cause()
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("is stopping");
    }
}
