package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.git.GitException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final List<List<String>> batches = new CopyOnWriteArrayList<>();
    private final CountDownLatch slowRequestReleased = new CountDownLatch(1);

    @AfterEach
    void releaseSlowRequest() {
        slowRequestReleased.countDown();
    }

    @Test
    void requestsDuringTwoCommandsShareNextCommand() throws Exception {
        RequestBatcher<String, String> batcher = new RequestBatcher<>(this::runBatch, Duration.ofDays(1));
        Future<String> slow = startRequest(batcher, "slow");
        var unused = startRequest(batcher, "slow");
        Future<String> first = startRequest(batcher, "a");
        Future<String> second = startRequest(batcher, "b");
        releaseSlowRequest();

        assertThat(List.of(slow.get(), first.get(), second.get()))
                .containsExactly("slow-result", "a-result", "b-result");
        assertThat(batches).containsExactly(List.of("slow"), List.of("slow"), List.of("a", "b"));
    }

    @Test
    void onlyInvalidRequestOfBatchFails() throws Exception {
        RequestBatcher<String, String> batcher = new RequestBatcher<>(this::runBatch, Duration.ofDays(1));
        Future<String> slow = startRequest(batcher, "slow");
        var unused = startRequest(batcher, "slow");
        Future<String> first = startRequest(batcher, "a");
        Future<String> invalid = startRequest(batcher, "invalid");
        Future<String> last = startRequest(batcher, "b");
        releaseSlowRequest();

        assertThat(List.of(slow.get(), first.get(), last.get())).containsExactly("slow-result", "a-result", "b-result");
        assertThatThrownBy(invalid::get).hasCauseInstanceOf(InvalidBranchException.class);
    }

    @Test
    void slowCommandsDoNotBlockLaterRequest() throws Exception {
        RequestBatcher<String, String> batcher = new RequestBatcher<>(this::runBatch, Duration.ofMillis(1));
        Future<String> slow = startRequest(batcher, "slow");
        var unused = startRequest(batcher, "slow");

        assertThat(batcher.executeRequest("a")).isEqualTo("a-result");
        assertThat(slow).isNotDone();
    }

    /** Returns once the request waits for a latch. */
    private static Future<String> startRequest(RequestBatcher<String, String> batcher, String request) {
        FutureTask<String> result = new FutureTask<>(() -> batcher.executeRequest(request));
        Thread thread = new Thread(result);
        thread.start();
        await().atMost(TIMEOUT)
                .until(() -> List.of(Thread.State.WAITING, Thread.State.TIMED_WAITING)
                        .contains(thread.getState()));
        return result;
    }

    private List<String> runBatch(List<String> requests) throws GitException {
        batches.add(List.copyOf(requests));
        if (requests.contains("slow")) {
            Uninterruptibles.awaitUninterruptibly(slowRequestReleased);
        }
        if (requests.contains("invalid")) {
            throw new InvalidBranchException(requests.get(0), "does not exist");
        }
        return requests.stream().map(request -> request + "-result").toList();
    }
}
