package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads pull requests again just before their changes land, so that safety depends on neither webhooks nor polling. */
public final class PreLandingReview {
    /** Cancels a change that was submitted as a branch. */
    public static final String BRANCH_CANCELLATION_ACTOR =
            QueueEntry.WITHDRAWAL_ACTOR_PREFIX + "only pull requests can land";

    private static final Logger LOGGER = LoggerFactory.getLogger(PreLandingReview.class);
    private static final Duration RETARGET_RETRY_DELAY = Duration.ofSeconds(15);

    private final PullRequestReader reader;
    private final PullRequestQueue queue;
    private final AdmissionRules rules;
    private final Cache<Long, CodeHostException> retargetFailures =
            CacheBuilder.newBuilder().expireAfterWrite(RETARGET_RETRY_DELAY).build();

    public PreLandingReview(CodeHost host, PullRequestReader reader, PullRequestQueue queue) {
        this.reader = reader;
        this.queue = queue;
        this.rules = new AdmissionRules(host, queue);
    }

    /**
     * Returns those of {@code changes} that must be left out of the next push, and cancels the ones that no longer qualify.
     * A change whose pull request cannot be read or retargeted stays pending.
     *
     * @throws CodeHostException if the host is unavailable or has a rule that mergeq cannot apply; nothing may land then
     */
    public Set<ChangeId> findBlockedChanges(List<ChangeId> changes) {
        rules.describeUnsupportedRules().ifPresent(description -> {
            throw new CodeHostException(description);
        });
        List<QueueEntry> entries = new ArrayList<>();
        for (ChangeId id : changes) {
            queue.findEntry(id).ifPresentOrElse(entries::add, () -> queue.cancelChange(id, BRANCH_CANCELLATION_ACTOR));
        }
        PullRequestReader.Result result = reader.readSkippingUnreadable(
                Lists.transform(entries, entry -> entry.origin().number()));
        Set<ChangeId> blockedChanges = new HashSet<>(changes);
        for (QueueEntry entry : entries) {
            try {
                if (prepareEntry(entry, result)) {
                    blockedChanges.remove(entry.id());
                }
            } catch (CodeHostException e) {
                LOGGER.warn(
                        "Pull request {} waits until it can be checked: {}",
                        entry.origin().number(),
                        e.getMessage());
            }
        }
        return blockedChanges;
    }

    /** Cancels or retargets the pull request if necessary, and returns whether it may land. */
    private boolean prepareEntry(QueueEntry entry, PullRequestReader.Result result) {
        if (!confirmEntry(entry, result) || awaitsParent(entry)) {
            return false;
        }
        long number = entry.origin().number();
        PullRequest pullRequest = Objects.requireNonNull(result.pullRequests().get(number));
        if (rules.targetsMainline(pullRequest)) {
            return true;
        }
        if (retargetFailures.getIfPresent(number) != null) {
            return false;
        }
        // After the push, hosts refuse the new base. It can also bring further requirements, such as code owners.
        Optional<String> refusal;
        try {
            refusal = rules.tryRetarget(pullRequest);
        } catch (CodeHostException e) {
            LOGGER.warn("Pull request {} waits until it can be retargeted: {}", number, e.getMessage());
            retargetFailures.put(number, e);
            return false;
        }
        if (refusal.isPresent()) {
            rules.withdrawChange(entry.id(), pullRequest, refusal.get());
            return false;
        }
        PullRequestReader.Result retargeted = reader.readSkippingUnreadable(List.of(number));
        return confirmEntry(entry, retargeted)
                && rules.targetsMainline(
                        Objects.requireNonNull(retargeted.pullRequests().get(number)));
    }

    private boolean awaitsParent(QueueEntry entry) {
        String parentId = entry.origin().baseChangeId();
        return parentId != null
                && queue.findEntry(new ChangeId(parentId))
                        .filter(QueueEntry::isLanded)
                        .isEmpty();
    }

    private boolean confirmEntry(QueueEntry entry, PullRequestReader.Result result) {
        long number = entry.origin().number();
        if (result.failedNumbers().contains(number)) {
            return false;
        }
        Optional<String> reason =
                rules.findWithdrawalReason(entry, result.pullRequests().get(number));
        reason.ifPresent(
                text -> rules.withdrawChange(entry.id(), result.pullRequests().get(number), text));
        return reason.isEmpty();
    }
}
