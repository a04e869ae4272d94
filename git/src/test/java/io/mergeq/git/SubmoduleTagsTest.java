package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SubmoduleTagsTest {
    @Test
    @Timeout(60)
    void buildsDoNotWaitForAnOverdueUpdate() throws GitException {
        CompletableFuture<Boolean> response = new CompletableFuture<>();
        AtomicInteger updateCount = new AtomicInteger();
        SubmoduleTags tags = new SubmoduleTags("library", () -> {
            if (updateCount.incrementAndGet() == 1) {
                throw new GitException("connection refused");
            }
            return response.join();
        });

        for (int build = 0; build < 100; build++) {
            tags.refreshTags();
        }

        assertThat(updateCount).hasValueBetween(1, 2);
        response.complete(true);
    }
}
