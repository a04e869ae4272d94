package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.PushRefusal;
import io.mergeq.git.landing.RefListing;
import io.mergeq.git.landing.RemoteIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The refs on the remote that keep accepted commits reachable.
 *
 * <p>A pin is pushed before its change is accepted, so an unused pin may be about to be used. Each pin therefore has a
 * unique name that starts with the queue time at which the state machine stops accepting it. In a long queue, {@link SharedPins}
 * replace the pins of accepted changes.
 */
public final class CommitPins {
    /** The prefix of the pins of a default branch. */
    public static final String PREFIX = getPrefix(QueueRefs.DEFAULT);

    /** Fewer pins add at most 15 kB to a push. */
    private static final int MIN_PIN_COUNT_TO_SHARE = 128;

    /** Bounds the commit that is pushed again when one of its changes becomes final, to 12 kB. */
    private static final int MAX_COMMITS_PER_SHARED_PIN = 256;

    static final Duration PUSH_TIMEOUT = Duration.ofMinutes(2);

    private static final Logger LOGGER = LoggerFactory.getLogger(CommitPins.class);

    private static final int MAX_REFS_PER_PUSH = 500;

    /** Allows for final changes without a pin. A pin whose change is not found is deleted when it has expired. */
    private static final int EXTRA_FINAL_CHANGE_COUNT = 200;

    private final Mirror mirror;
    private final SubmissionQueue queue;
    private final String prefix;
    private final Pattern pinName;
    private final SharedPins sharedPins;
    private final int minPinCountToShare;
    private final RequestBatcher<NewPin, String> creations = new RequestBatcher<>(this::pushNewPins);

    private record NewPin(FetchedBranch branch, String name) {}

    public CommitPins(Mirror mirror, SubmissionQueue queue) {
        this(mirror, queue, MIN_PIN_COUNT_TO_SHARE, MAX_COMMITS_PER_SHARED_PIN);
    }

    CommitPins(Mirror mirror, SubmissionQueue queue, int minPinCountToShare, int maxCommitsPerSharedPin) {
        this.minPinCountToShare = minPinCountToShare;
        this.mirror = mirror;
        this.queue = queue;
        this.sharedPins = new SharedPins(mirror, maxCommitsPerSharedPin);
        this.prefix = getPrefix(mirror.getRefs());
        this.pinName = Pattern.compile(Pattern.quote(prefix) + "(\\d{1,18})-[0-9a-f-]{36}");
    }

    private static String getPrefix(QueueRefs refs) {
        return refs.getOwnRef("changes/");
    }

    /** Pushes a new pin of the tip of {@code branch}, and returns its name. */
    String createPin(FetchedBranch branch, long expiresAtMs) throws GitException {
        String name = prefix + expiresAtMs + "-" + UUID.randomUUID();
        return creations.executeRequest(new NewPin(branch, name));
    }

    /** Returns the names of {@code pins}. Only the error of a single pin reaches its submitter. */
    private List<String> pushNewPins(List<NewPin> pins) throws GitException {
        GitResult push = mirror.pushRefs(
                Lists.transform(pins, pin -> pin.branch().tip().id() + ":" + pin.name()),
                PUSH_TIMEOUT,
                Stream.concat(
                                Stream.of(prefix),
                                pins.stream().map(pin -> pin.branch().tip().id()))
                        .toList());
        if (PushRefusal.findRejection(push)
                .filter(PushRefusal::isDeclinedByHook)
                .isPresent()) {
            throw new InvalidBranchException(
                    pins.get(0).branch().name(),
                    "could not be pinned, because a hook or rule of the repository declined "
                            + pins.get(0).name() + ": " + push.errorOutput().strip());
        }
        if (push.exitStatus() != 0) {
            throw new GitException("git push failed: " + push.errorOutput().strip() + " "
                    + push.output().strip());
        }
        return pins.stream().map(NewPin::name).toList();
    }

    /** The pins on the remote, and the queue after their listing. */
    public record Listing(
            List<MatchResult> pins,
            List<SharedPins.Pin> sharedPins,
            SubmissionLog.Read queue,
            Map<String, AcceptedBranch> changesByPin) {}

    public Listing listPins() throws GitException {
        String refs = mirror.listRemoteRefs(prefix);
        List<MatchResult> pins = pinName.matcher(refs).results().toList();
        List<SharedPins.Pin> shared = sharedPins.readPins(refs);
        SubmissionLog.Read undecided = queue.readSubmissionLog(null);
        return new Listing(pins, shared, undecided, indexByPin(undecided.requireSubmissions().stream()));
    }

    /**
     * Pushes the pins of undecided changes that the remote has lost. Returns the changes whose commit neither the mirror nor the
     * remote has. It pushes nothing to a repository whose fetched {@code mainlineCommit} has another history.
     */
    public List<ChangeId> restoreLostPins(Listing listing, String mainlineCommit) throws GitException {
        Set<String> presentPins =
                listing.pins().stream().map(MatchResult::group).collect(Collectors.toSet());
        Set<String> sharedCommits = listing.sharedPins().stream()
                .flatMap(pin -> pin.commits().stream())
                .collect(Collectors.toSet());
        Map<String, AcceptedBranch> absentPins = new LinkedHashMap<>(Maps.filterEntries(
                listing.changesByPin(),
                pin -> !presentPins.contains(pin.getKey())
                        && !sharedCommits.contains(pin.getValue().change().commit())));
        // The queue was read after the listing, so it may have changes whose pins were pushed in between.
        if (!absentPins.isEmpty()) {
            pinName.matcher(mirror.listRemoteRefs(prefix)).results().forEach(pin -> absentPins.remove(pin.group()));
        }
        List<String> refspecs = new ArrayList<>();
        List<ChangeId> missingIds = new ArrayList<>();
        for (Map.Entry<String, AcceptedBranch> entry : absentPins.entrySet()) {
            String commit = entry.getValue().change().commit();
            if (!mirror.tryFetchCommits(List.of(commit))) {
                missingIds.add(entry.getValue().getId());
            } else if (RemoteIdentity.sharesHistory(mirror, commit, mainlineCommit)) {
                refspecs.add(commit + ":" + entry.getKey());
            }
        }
        if (!refspecs.isEmpty()) {
            LOGGER.warn("The remote has lost the pins of {} changes, which are pushed again", refspecs.size());
        }
        pushBatches(mirror, refspecs);
        return missingIds;
    }

    /** Deletes the pins of final changes, and the expired pins of submissions that were never accepted. */
    public void deleteUnusedPins(Listing listing) throws GitException {
        List<MatchResult> candidates = listing.pins().stream()
                .filter(pin -> !listing.changesByPin().containsKey(pin.group()))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        Set<String> finalPins = indexByPin(
                        queue.listRecentFinalChanges(candidates.size() + EXTRA_FINAL_CHANGE_COUNT).stream()
                                .map(FinalChange::toSubmission))
                .keySet();
        List<String> deletions = candidates.stream()
                .filter(pin -> finalPins.contains(pin.group())
                        || Long.parseLong(pin.group(1)) <= listing.queue().timeMs())
                .map(pin -> ":" + pin.group())
                .toList();
        pushBatches(mirror, deletions);
    }

    /**
     * Removes the commits of final changes from the shared pins. If {@code sharesNewPins} is true and many accepted changes have their
     * own pins, it replaces those too. Release 0.5 would take them for lost.
     */
    public void updateSharedPins(Listing listing, boolean sharesNewPins) throws GitException {
        // Until its claim of the fence, a restored queue may have another cluster's repository.
        if (listing.queue().awaitsFence()) {
            return;
        }
        List<SharedPins.Pin> pins = new ArrayList<>();
        for (MatchResult pin : listing.pins()) {
            AcceptedBranch change = listing.changesByPin().get(pin.group());
            if (change != null) {
                pins.add(new SharedPins.Pin(pin.group(), List.of(change.change().commit())));
            }
        }
        if (!sharesNewPins || pins.size() < minPinCountToShare) {
            pins.clear();
        }
        pins.addAll(listing.sharedPins());
        Map<String, String> changePinsByCommit = new LinkedHashMap<>();
        listing.changesByPin()
                .forEach((pin, change) -> changePinsByCommit.put(change.change().commit(), pin));
        sharedPins.replacePins(pins, changePinsByCommit);
    }

    /**
     * Deletes all pins of the removed queue whose view is {@code mirror}.
     *
     * @param isReplaced tells, after the listing, whether another queue uses the same refs, and may thus have pushed some of them
     */
    public static void deleteAllPins(Mirror mirror, GitTask<Boolean> isReplaced) throws GitException {
        String prefix = getPrefix(mirror.getRefs());
        List<String> deletions = RefListing.readListing(mirror, List.of(prefix)).commitsByRef().keySet().stream()
                .filter(ref -> ref.startsWith(prefix))
                .map(ref -> ":" + ref)
                .toList();
        if (!deletions.isEmpty() && !isReplaced.run()) {
            pushBatches(mirror, deletions);
        }
    }

    private static void pushBatches(Mirror mirror, List<String> refspecs) throws GitException {
        for (List<String> batch : Lists.partition(refspecs, MAX_REFS_PER_PUSH)) {
            mirror.pushRefs(batch, PUSH_TIMEOUT).requireSuccess();
        }
    }

    private static Map<String, AcceptedBranch> indexByPin(Stream<Submission> submissions) {
        Map<String, AcceptedBranch> changesByPin = new LinkedHashMap<>();
        submissions
                .map(AcceptedBranch::fromSubmission)
                .forEach(change ->
                        Optional.ofNullable(change.analysis().pin()).ifPresent(pin -> changesByPin.put(pin, change)));
        return changesByPin;
    }
}
