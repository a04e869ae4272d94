package io.mergeq.coordinator.landing;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.git.GitException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicated state with the fence after a coordinator's start. Raft cannot tell a majority of empty or old disks
 * from a new or a lagging cluster, but the fence is stored elsewhere. One thread runs the comparison, and any may read its result.
 */
public final class StaleStateCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(StaleStateCheck.class);

    /** How long, from the first request, requests wait for a remote that does not answer. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(3);

    private final Supplier<Long> deadlineNs = Suppliers.memoize(() -> System.nanoTime() + MAX_WAIT.toNanos());
    private final CountDownLatch firstAttempt = new CountDownLatch(1);
    private volatile @Nullable String refusal;

    /** The refusal for a loss that no fence shows. */
    private volatile @Nullable String witnessedLoss;

    /** Refuses all requests from now on, with {@code message}. */
    public void recordLoss(String message) {
        witnessedLoss = message;
    }

    public Optional<String> findWitnessedLoss() {
        return Optional.ofNullable(witnessedLoss);
    }

    /** Returns whether the state is at least as recent as the fence. Otherwise the caller repeats the call later. */
    public boolean compareState(FenceGuard guard) {
        try {
            FenceStatus status = guard.classifyFence(guard.readFence());
            String message = status.isNewerThanState()
                    ? status.describeRefusal(guard.getFenceRef()).orElseThrow()
                    : null;
            if (message != null && refusal == null) {
                LOGGER.error("Requests about changes are refused: {}", message);
            }
            refusal = message;
            firstAttempt.countDown();
            return message == null;
        } catch (GitException e) {
            // An outage of the remote must not stop the API. Nothing lands without the fence.
            LOGGER.debug("Cannot read the fence", e);
            firstAttempt.countDown();
        } catch (CompletionException e) {
            LOGGER.debug("Cannot read the state", e);
        }
        return false;
    }

    /** Returns whether requests wait for a comparison, or are refused until another one passes. */
    public boolean needsComparison() {
        return firstAttempt.getCount() > 0 || refusal != null;
    }

    /**
     * Waits for the first comparison, and throws a {@link ServiceUnavailableException} if the state is older than the fence.
     *
     * @param isReady says whether this coordinator can read the state, which the comparison needs
     */
    public void requireCurrentState(BooleanSupplier isReady) {
        if (firstAttempt.getCount() > 0) {
            if (!isReady.getAsBoolean()) {
                throw new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE,
                        "this coordinator has started, and has not yet reached a quorum");
            }
            boolean unused = Uninterruptibles.awaitUninterruptibly(
                    firstAttempt, Duration.ofNanos(deadlineNs.get() - System.nanoTime()));
        }
        requireNoRefusal();
    }

    /** Like {@link #requireCurrentState}, but does not wait for the first comparison. */
    public void requireNoRefusal() {
        String message = refusal != null ? refusal : witnessedLoss;
        if (message != null) {
            throw new ServiceUnavailableException(ServiceUnavailableException.Reason.UNAVAILABLE, message);
        }
    }
}
