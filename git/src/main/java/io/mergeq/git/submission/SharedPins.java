package io.mergeq.git.submission;

import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.PushRefusal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins many commits with one ref, because every push to a repository downloads all of its refs. A shared pin is a commit without
 * files whose parents are the commits of accepted changes. Not thread-safe.
 *
 * <p>A shared pin never changes. One atomic push creates its replacement under a new name and deletes it. Whoever reads the queue after
 * listing a shared pin therefore knows every change that needs it, so concurrent leaders lose no commit. See journal/shared-pins.md.
 */
final class SharedPins {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedPins.class);
    private static final String MESSAGE = "Keep the commits of pending changes reachable\n\n[skip ci]\n";

    private final Mirror mirror;
    private final int maxCommitsPerPin;
    private final String prefix;
    private final Pattern listingLine;

    /** The parents of the shared pins in the latest listing. */
    private Map<String, List<String>> parentsByCommit = Map.of();

    /** A ref on the remote, and the commits of changes that it keeps reachable. */
    record Pin(String ref, List<String> commits) {}

    /** The pins that one shared pin replaces, and those of their commits that are still needed. */
    private record Replacement(List<Pin> oldPins, Set<String> commits) {
        boolean changesNothing() {
            return oldPins.size() == 1 && oldPins.get(0).commits().size() == commits.size();
        }
    }

    SharedPins(Mirror mirror, int maxCommitsPerPin) {
        this.maxCommitsPerPin = maxCommitsPerPin;
        this.mirror = mirror;
        this.prefix = mirror.getRefs().getSharedPinPrefix();
        this.listingLine = Pattern.compile("(?m)^([0-9a-f]{40})\t(" + Pattern.quote(prefix) + "[0-9a-f-]{36})$");
    }

    /** Returns the shared pins in {@code listing}, which has the format of {@code git ls-remote}. It fetches the unknown ones. */
    List<Pin> readPins(String listing) throws GitException {
        List<MatchResult> lines = listingLine.matcher(listing).results().toList();
        Map<String, List<String>> parents = new HashMap<>(parentsByCommit);
        List<String> commits = lines.stream().map(line -> line.group(1)).toList();
        parents.keySet().retainAll(Set.copyOf(commits));
        List<String> unknownCommits =
                commits.stream().filter(commit -> !parents.containsKey(commit)).toList();
        if (!unknownCommits.isEmpty()) {
            mirror.fetchCommits(unknownCommits);
            mirror.getGit()
                    .runWithInput(
                            String.join("\n", unknownCommits) + "\n", "rev-list", "--no-walk", "--parents", "--stdin")
                    .output()
                    .lines()
                    .map(line -> List.of(line.split(" ")))
                    .forEach(ids -> parents.put(ids.get(0), ids.subList(1, ids.size())));
        }
        parentsByCommit = parents;
        return lines.stream()
                .map(line -> new Pin(line.group(2), parents.getOrDefault(line.group(1), List.of())))
                .toList();
    }

    /**
     * Replaces {@code pins} by few shared pins of those of their commits that {@code changePinsByCommit} has. That map iterates in the
     * queue's order, so changes that become final at about the same time share a pin.
     */
    void replacePins(List<Pin> pins, Map<String, String> changePinsByCommit) throws GitException {
        List<Replacement> replacements = planReplacements(pins, changePinsByCommit.keySet());
        // Shared pins go first, so that a failure to share new pins cannot keep the commit of a final change reachable.
        replacements.sort(Comparator.comparing(
                replacement -> replacement.oldPins().stream().noneMatch(this::isShared)));
        for (Replacement replacement : replacements) {
            GitResult push = pushReplacement(replacement);
            if (PushRefusal.findRejection(push)
                    .filter(PushRefusal::isRejectedByRemote)
                    .isEmpty()) {
                push.requireSuccess();
            } else if (replacement.oldPins().stream().anyMatch(this::isShared)) {
                dissolvePins(replacement, changePinsByCommit);
            } else {
                LOGGER.warn(
                        "Each pending change keeps its own ref, because the remote declined {}*: {}",
                        prefix,
                        push.errorOutput().strip());
                return;
            }
        }
    }

    private List<Replacement> planReplacements(List<Pin> pins, Set<String> neededCommits) {
        Map<String, Integer> indexes = new HashMap<>();
        neededCommits.forEach(commit -> indexes.put(commit, indexes.size()));
        Map<String, Integer> firstIndexes = new HashMap<>();
        for (Pin pin : pins) {
            pin.commits().stream()
                    .filter(indexes::containsKey)
                    .forEach(commit -> firstIndexes.merge(pin.ref(), indexes.get(commit), Math::min));
        }
        List<Pin> sortedPins = new ArrayList<>(pins);
        sortedPins.sort(Comparator.comparing(pin -> firstIndexes.getOrDefault(pin.ref(), -1)));
        List<Replacement> replacements = new ArrayList<>();
        Replacement current = null;
        for (Pin pin : sortedPins) {
            List<String> commits =
                    pin.commits().stream().filter(indexes::containsKey).toList();
            if (current == null || current.commits().size() + commits.size() > maxCommitsPerPin) {
                current = new Replacement(new ArrayList<>(), new LinkedHashSet<>());
                replacements.add(current);
            }
            current.oldPins().add(pin);
            current.commits().addAll(commits);
        }
        replacements.removeIf(Replacement::changesNothing);
        return replacements;
    }

    private GitResult pushReplacement(Replacement replacement) throws GitException {
        List<String> arguments = new ArrayList<>(List.of("--atomic"));
        if (!replacement.commits().isEmpty()) {
            arguments.add(writeCommit(List.copyOf(replacement.commits())) + ":" + prefix + UUID.randomUUID());
        }
        replacement.oldPins().forEach(pin -> arguments.add(":" + pin.ref()));
        return mirror.pushRefs(arguments, CommitPins.PUSH_TIMEOUT, List.of(prefix));
    }

    private String writeCommit(List<String> parents) throws GitException {
        mirror.fetchCommits(parents);
        CommitWriter writer = new CommitWriter(mirror);
        String commit = writer.writeInternalCommit(
                writer.writeEmptyTree(), parents, Instant.now().getEpochSecond(), MESSAGE);
        mirror.recordCompleteCommits(commit);
        return commit;
    }

    /** Gives each change its own pin again, because a hook declines new shared pins and the old ones may hold a secret. */
    private void dissolvePins(Replacement replacement, Map<String, String> changePinsByCommit) throws GitException {
        List<String> arguments = new ArrayList<>(List.of("--atomic"));
        replacement.commits().forEach(commit -> arguments.add(commit + ":" + changePinsByCommit.get(commit)));
        replacement.oldPins().stream().filter(this::isShared).forEach(pin -> arguments.add(":" + pin.ref()));
        mirror.pushRefs(arguments, CommitPins.PUSH_TIMEOUT, List.of(prefix)).requireSuccess();
    }

    private boolean isShared(Pin pin) {
        return pin.ref().startsWith(prefix);
    }
}
