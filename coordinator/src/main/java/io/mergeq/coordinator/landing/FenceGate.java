package io.mergeq.coordinator.landing;

import com.google.common.collect.Comparators;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.git.GitException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens once this epoch has excluded its predecessor from the remote, and the code host's own API shows a fence of this epoch.
 * The second condition proves that {@code repository.url} is the host's repository and not a copy. The gate closes when another
 * cluster takes the fence, but not during an outage of the remote or the host. One thread updates it.
 */
public final class FenceGate implements WriteGate {
    static final Duration OPEN_POLL_INTERVAL = Duration.ofSeconds(10);
    static final Duration PROBLEM_DELAY = Duration.ofSeconds(3);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

    /**
     * The code host's view of the repository.
     *
     * @param refReader returns the commit of a ref, and throws a {@link CodeHostException} if the API fails
     * @param isRemote whether {@code repository.url} is the URL of the host's repository. Any other URL may name a copy that has
     *     the same fence, so only a fence that this process has seen change is proof
     */
    public record HostRepository(Function<String, Optional<String>> refReader, boolean isRemote) {}

    private final FenceGuard guard;
    private final Optional<HostRepository> host;
    private final InstantSource clock;
    private volatile boolean open;
    private volatile @Nullable String problem;
    private @Nullable Instant closedAt;
    private Instant updatedAt = Instant.MIN;
    private Duration updateDelay = Duration.ZERO;
    private @Nullable String firstFence;

    public FenceGate(FenceGuard guard, Optional<HostRepository> host, InstantSource clock) {
        this.guard = guard;
        this.host = host;
        this.clock = clock;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public Optional<String> findProblem() {
        return Optional.ofNullable(problem);
    }

    /** Reads the fence if that is due. A coordinator that does not lead closes the gate, because it stops reading the fence. */
    public void updateGate(boolean isLeader) {
        Instant now = clock.instant();
        if (!isLeader) {
            open = false;
            problem = null;
            closedAt = null;
            updateDelay = Duration.ZERO;
        } else if (Duration.between(updatedAt, now).abs().compareTo(updateDelay) >= 0) {
            updatedAt = now;
            try {
                findObstacle().ifPresentOrElse(obstacle -> closeGate(obstacle, now), this::openGate);
            } catch (GitException | CodeHostException | CompletionException e) {
                if (!open) {
                    closeGate("the fence cannot be read: " + e.getMessage(), now);
                }
            }
        }
    }

    private Optional<String> findObstacle() throws GitException {
        String fenceRef = guard.getFenceRef();
        String fence = guard.readFenceForGate();
        FenceStatus status = guard.classifyFence(fence);
        if (firstFence == null) {
            firstFence = fence;
        }
        Optional<String> refusal = status.describeRefusal(fenceRef).or(guard::findReplacement);
        if (refusal.isPresent()) {
            return refusal;
        }
        boolean needsClaim =
                host.isPresent() && (status != FenceStatus.OWN || (!host.get().isRemote() && fence.equals(firstFence)));
        if (needsClaim) {
            guard.requestClaim(fence);
        }
        if (needsClaim || !guard.isEpochRecorded()) {
            return Optional.of("this cluster has not taken " + fenceRef + " yet");
        }
        if (open || host.isEmpty() || host.get().refReader().apply(fenceRef).equals(Optional.of(fence))) {
            return Optional.empty();
        }
        return Optional.of(
                "the code host's API does not show this cluster's " + fenceRef + " (" + fence
                        + "), so repository.url may name a copy; make repository.url and repository.code_host name one repository");
    }

    private void openGate() {
        open = true;

        problem = null;
        closedAt = null;
        updateDelay = OPEN_POLL_INTERVAL;
    }

    private void closeGate(String obstacle, Instant now) {
        open = false;
        if (closedAt == null) {
            closedAt = now;
        }
        Duration closedDuration = Duration.between(closedAt, now).abs();
        problem = closedDuration.compareTo(PROBLEM_DELAY) >= 0 ? obstacle : null;
        updateDelay = Comparators.min(MIN_RETRY_DELAY.plus(closedDuration.dividedBy(4)), OPEN_POLL_INTERVAL);
    }
}
