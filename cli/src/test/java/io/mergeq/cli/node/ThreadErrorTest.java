package io.mergeq.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.cli.CommandException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ThreadErrorTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void errorOnAnyThreadStopsTheNode(@TempDir Path directory) {
        AtomicBoolean stopped = new AtomicBoolean();
        assertThatThrownBy(() -> new NodeRunner().runNode(directory, () -> {
                    new Thread(() -> {
                                throw new StackOverflowError("injected");
                            })
                            .start();
                    return new NodeRunner.RunningNode(new CompletableFuture<>(), () -> stopped.set(true));
                }))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("injected");
        assertThat(stopped).isTrue();
    }
}
