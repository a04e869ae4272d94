package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.mergeq.coordinator.landing.ModelRepository.Commit;
import io.mergeq.coordinator.landing.ModelRepository.Edit;
import io.mergeq.coordinator.landing.ModelRepository.Element;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Traces each value that a landing writes to the commit that assigned it. Unlike {@link ContentOracle}, it shares no rule with the
 * production code: it knows no own commits, bases or reverts, only which branches landed and which values the mainline had. It
 * accepts either result where those do not decide.
 */
final class ProvenanceOracle {
    private final ModelRepository repository;
    private final List<Landing> landings = new ArrayList<>();
    private final Set<String> pushedCommits = new HashSet<>();
    private final Set<String> forgottenCommits = new HashSet<>();

    /** The mainline {@code commit} that the queue made of the branch {@code head}. */
    private record Landing(Commit commit, Commit head, Map<Element, Edit> edits) {}

    ProvenanceOracle(ModelRepository repository) {
        this.repository = repository;
    }

    void recordPush(Commit commit) {
        pushedCommits.add(commit.id());
    }

    void recordLanding(Commit commit, Commit head) {
        Commit parent = repository.getCommit(commit.parents().get(0));
        landings.add(new Landing(commit, head, ModelRepository.computeEdits(parent.state(), commit.state())));
    }

    /** Records a restore. A landing that is not on the mainline may leave no evidence after it. */
    void recordRestore() {
        landings.forEach(landing -> forgottenCommits.add(landing.commit().id()));
    }

    /** Asserts that {@code state} is a valid result of landing {@code head}, which was submitted on {@code mainline}, on {@code tip}. */
    void checkResult(Map<Element, String> state, Commit head, Commit mainline, Commit tip) {
        List<Commit> allowedCommits =
                repository.sortCommits(Sets.difference(head.ancestors(), tip.ancestors())).stream()
                        .filter(commit -> mayLand(commit, head, mainline, tip))
                        .toList();
        ModelRepository.computeEdits(tip.state(), state).forEach((key, edit) -> {
            if (!hasConcurrentInsertions(edit.newValue())) {
                assertThat(allowedCommits)
                        .as("a commit of %s that may apply %s to %s on %s", head.id(), edit, key, tip.id())
                        .anyMatch(commit -> assignsValue(commit, key, edit.newValue()));
            }
        });
        checkRequiredEdits(state, head, tip, allowedCommits, allowedCommits);
    }

    private void checkRequiredEdits(
            Map<Element, String> state, Commit head, Commit tip, List<Commit> commits, List<Commit> allowedCommits) {
        for (Commit commit : commits) {
            repository.getEdits(commit).forEach((key, edit) -> {
                if (mustLand(commit, head, tip)
                        && Objects.equals(tip.state().get(key), edit.oldValue())
                        && Objects.equals(head.state().get(key), edit.newValue())
                        && !hasRivalEdit(commit, key, head, allowedCommits)) {
                    assertThat(state.get(key))
                            .as("%s of commit %s of %s on %s", key, commit.id(), head.id(), tip.id())
                            .isEqualTo(edit.newValue());
                }
            });
        }
    }

    /**
     * Returns the values that {@code head} has from a commit that has landed, and whose keys have their earlier values again on
     * {@code tip}.
     */
    Map<Element, Edit> findUndoneEdits(Commit head, Commit tip) {
        Map<Element, Edit> edits = new HashMap<>();
        for (Commit commit : repository.sortCommits(head.ancestors())) {
            listLandings(commit).stream()
                    .filter(landing -> isVisible(landing, tip) && !isVisible(landing, head))
                    .filter(landing -> !repository
                            .getCommit(landing.commit().parents().get(0))
                            .ancestors()
                            .contains(commit.id()))
                    .forEach(landing -> landing.edits().forEach((key, edit) -> {
                        if (edit.equals(repository.getEdits(commit).get(key))
                                && Objects.equals(head.state().get(key), edit.newValue())
                                && Objects.equals(tip.state().get(key), edit.oldValue())
                                && isSeparateHunk(key, landing, head, tip)) {
                            edits.put(key, edit);
                        }
                    }));
        }
        return edits;
    }

    /** Returns whether an edit that {@code head} shares with a landing was undone at any time up to {@code tip}, or never arrived. */
    boolean hasEverLostEdit(Commit head, Commit tip) {
        return repository.sortCommits(head.ancestors()).stream()
                .flatMap(commit -> listLandings(commit).stream()
                        .filter(landing -> isVisible(landing, tip))
                        .flatMap(landing -> Stream.of(landing.edits(), repository.getEdits(commit))
                                .flatMap(edits -> edits.entrySet().stream())
                                .filter(entry -> !Objects.equals(
                                        head.state().get(entry.getKey()),
                                        entry.getValue().oldValue()))
                                .filter(entry -> repository.sortCommits(tip.ancestors()).stream()
                                        .anyMatch(later -> isVisible(landing, later)
                                                && Objects.equals(
                                                        later.state().get(entry.getKey()),
                                                        entry.getValue().oldValue())))))
                .findAny()
                .isPresent();
    }

    /** A function is part of a larger hunk if its file is added or deleted, or if a neighbour is inserted or removed with it. */
    private static boolean isSeparateHunk(Element key, Landing landing, Commit head, Commit tip) {
        Element pathKey = new Element(key.file(), ModelRepository.PATH_INDEX);
        return key.equals(pathKey)
                || (head.state().containsKey(pathKey)
                        && tip.state().containsKey(pathKey)
                        && landing.edits().entrySet().stream()
                                .filter(entry -> !entry.getKey().equals(key)
                                        && entry.getKey().file().equals(key.file()))
                                .map(Map.Entry::getValue)
                                .allMatch(edit -> edit.oldValue() != null && edit.newValue() != null));
    }

    /** Asserts that {@code state} has each edit of {@code head} that no landing or push has had, if {@code tip} has its old value. */
    void checkNewEdits(Map<Element, String> state, Commit head, Commit tip) {
        List<Commit> commits = repository.sortCommits(Sets.difference(head.ancestors(), tip.ancestors()));
        checkRequiredEdits(
                state,
                head,
                tip,
                commits.stream()
                        .filter(commit -> listLandings(commit).isEmpty()
                                && landings.stream()
                                        .noneMatch(landing -> landing.commit().equals(commit)))
                        .toList(),
                commits);
    }

    private boolean mayLand(Commit commit, Commit head, Commit mainline, Commit tip) {
        if (mainline.ancestors().contains(commit.id())
                || landings.stream().anyMatch(landing -> landing.commit().id().equals(commit.id()))) {
            return false;
        }
        List<Landing> earlier = listLandings(commit);
        if (earlier.stream().anyMatch(landing -> isVisible(landing, tip))) {
            return earlier.stream().anyMatch(landing -> isVisible(landing, tip) && isUndone(landing, mainline));
        }
        return earlier.stream()
                        .allMatch(landing ->
                                forgottenCommits.contains(landing.commit().id()))
                || earlier.stream().anyMatch(landing -> landing.head().id().equals(head.id()));
    }

    /** A commit must land if it is new, or if the tip is a pushed revert that names its landing. */
    private boolean mustLand(Commit commit, Commit head, Commit tip) {
        List<Landing> earlier = listLandings(commit);
        return !pushedCommits.contains(commit.id())
                && earlier.stream()
                        .allMatch(landing -> !head.ancestors()
                                        .contains(landing.commit().id())
                                && pushedCommits.contains(tip.id())
                                && tip.message().contains(landing.commit().id()));
    }

    /** Returns whether the branch has another edit of {@code key}, with which that of {@code commit} may have no net effect. */
    private boolean hasRivalEdit(Commit commit, Element key, Commit head, List<Commit> allowedCommits) {
        return repository.sortCommits(head.ancestors()).stream()
                .filter(other -> !other.id().equals(commit.id())
                        && repository.getEdits(other).containsKey(key))
                .anyMatch(other -> !commit.ancestors().contains(other.id()) || allowedCommits.contains(other));
    }

    private List<Landing> listLandings(Commit commit) {
        return landings.stream()
                .filter(landing -> !pushedCommits.contains(commit.id())
                        && landing.head().ancestors().contains(commit.id()))
                .toList();
    }

    /** Returns whether one commit of {@code mainline} after {@code landing} has none of its values. */
    private boolean isUndone(Landing landing, Commit mainline) {
        return repository.sortCommits(mainline.ancestors()).stream()
                .filter(later -> isVisible(landing, later))
                .anyMatch(later -> !landing.edits().isEmpty()
                        && landing.edits().entrySet().stream()
                                .allMatch(entry -> Objects.equals(
                                        later.state().get(entry.getKey()),
                                        entry.getValue().oldValue())));
    }

    private boolean assignsValue(Commit commit, Element key, String value) {
        Edit edit = repository.getEdits(commit).get(key);
        return edit != null && Objects.equals(edit.newValue(), value);
    }

    private static boolean isVisible(Landing landing, Commit tip) {
        return tip.ancestors().contains(landing.commit().id());
    }

    /** Git keeps two concurrent insertions of different values. It must not repeat one. */
    private static boolean hasConcurrentInsertions(String value) {
        return value != null && Splitter.on('+').splitToStream(value).distinct().count() > 1;
    }
}
