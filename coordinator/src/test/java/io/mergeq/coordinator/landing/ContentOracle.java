package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.coordinator.landing.ModelRepository.Commit;
import io.mergeq.coordinator.landing.ModelRepository.Edit;
import io.mergeq.coordinator.landing.ModelRepository.Element;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Predicts what a landing must do, from its own record of the mainline's steps. It performs no merge. */
final class ContentOracle {
    private final ModelRepository repository;
    private final List<Step> steps = new ArrayList<>();

    /** A direct push, or a landing of {@code sources}. */
    record Step(Commit commit, Map<Element, Edit> edits, Set<String> paths, Set<String> sources) {}

    /** The net {@code edits} of some commits, and the keys that a merged commit also assigns. */
    private record OwnDiff(Map<Element, Edit> edits, Set<Element> concurrentKeys) {}

    ContentOracle(ModelRepository repository) {
        this.repository = repository;
    }

    void recordStep(Commit commit, Set<String> sources) {
        Map<Element, String> oldState =
                repository.getCommit(commit.parents().get(0)).state();
        Map<Element, Edit> edits = ModelRepository.computeEdits(oldState, commit.state());
        Set<String> paths = new HashSet<>();
        for (Element key : edits.keySet()) {
            Element pathKey = new Element(key.file(), ModelRepository.PATH_INDEX);
            Stream.of(oldState, commit.state()).forEach(state -> paths.add(state.get(pathKey)));
        }
        paths.remove(null);
        steps.add(new Step(commit, edits, paths, sources));
    }

    List<Step> listSteps(Set<String> visibleCommits) {
        return steps.stream()
                .filter(step -> visibleCommits.contains(step.commit().id()))
                .toList();
    }

    /** Returns the commits of {@code head} that are not on the mainline {@code tip}, and have not landed or were reverted. */
    Set<String> findUnlandedCommits(Commit head, Commit tip, Set<String> pendingCommits) {
        Set<String> commits = Sets.difference(head.ancestors(), tip.ancestors());
        Set<String> unlanded = new HashSet<>(commits);
        for (Step step : listSteps(tip.ancestors())) {
            if (!isReverted(step, tip.ancestors(), commits)) {
                unlanded.removeAll(step.sources());
            }
            // A branch that has merged a landing follows the mainline's later reverts of it.
            for (Commit commit : repository.sortCommits(commits)) {
                if (commit.ancestors().contains(step.commit().id())
                        && !isReverted(step, Sets.intersection(commit.ancestors(), tip.ancestors()), commits)) {
                    unlanded.removeAll(Sets.intersection(step.sources(), commit.ancestors()));
                }
            }
        }
        // A commit below another change, but in no change, is one that a force-push removed.
        Set<String> heldCommits = new HashSet<>(pendingCommits);
        listSteps(tip.ancestors()).forEach(step -> heldCommits.addAll(step.sources()));
        for (Commit commit : repository.sortCommits(Sets.intersection(heldCommits, commits))) {
            unlanded.removeAll(Sets.difference(commit.ancestors(), heldCommits));
        }
        unlanded.removeAll(pendingCommits);
        return unlanded;
    }

    private boolean isReverted(Step step, Set<String> visibleCommits, Set<String> branchCommits) {
        Map<Element, Edit> inverse = Maps.transformValues(
                step.edits(), edit -> new Edit(/* oldValue= */ edit.newValue(), /* newValue= */ edit.oldValue()));
        return listSteps(visibleCommits).stream()
                .filter(later -> !later.equals(step)
                        && later.commit().ancestors().contains(step.commit().id()))
                .filter(later -> !later.edits().isEmpty()
                        && inverse.entrySet().containsAll(later.edits().entrySet()))
                .filter(later -> inverse.entrySet().stream()
                        .allMatch(entry -> Objects.equals(
                                later.commit().state().get(entry.getKey()),
                                entry.getValue().newValue())))
                .filter(later -> Collections.disjoint(later.sources(), branchCommits))
                .filter(later -> later.paths().equals(step.paths())
                        || later.commit()
                                .message()
                                .contains("reverts commit " + step.commit().id()))
                .anyMatch(later -> !isReverted(later, visibleCommits, Set.of()));
    }

    /** Asserts that {@code landing} applies the net edits of {@code ownCommits} of {@code head}, and nothing else. */
    void checkLanding(Commit landing, Commit head, Set<String> ownCommits) {
        Map<Element, String> before =
                repository.getCommit(landing.parents().get(0)).state();
        OwnDiff diff = computeOwnDiff(head, ownCommits);
        for (Element key : Sets.union(
                Sets.union(before.keySet(), landing.state().keySet()),
                diff.edits().keySet())) {
            Edit edit = diff.edits().getOrDefault(key, new Edit(null, null));
            String actual = landing.state().get(key);
            String description = key + " after landing " + landing.id() + ", with " + edit + " on " + before.get(key);
            if (diff.concurrentKeys().contains(key)) {
                assertThat(actual)
                        .as(description)
                        .isIn(before.get(key), head.state().get(key));
            } else if (Objects.equals(edit.oldValue(), edit.newValue())) {
                assertThat(actual).as(description).isEqualTo(before.get(key));
            } else if (!isConcurrentInsertion(key, edit, before, ownCommits)) {
                assertThat(actual).as(description).isEqualTo(edit.newValue());
                assertThat(before.get(key)).as(description).isIn(edit.oldValue(), edit.newValue());
            }
        }
    }

    /** Git can keep both insertions of one function by different commits. */
    private boolean isConcurrentInsertion(Element key, Edit edit, Map<Element, String> before, Set<String> ownCommits) {
        return edit.oldValue() == null
                && before.containsKey(key)
                && key.index() != ModelRepository.PATH_INDEX
                && !key.file().equals(ModelRepository.LOG)
                && steps.stream()
                        .noneMatch(step -> edit.equals(step.edits().get(key))
                                && edit.newValue().equals(before.get(key))
                                && !Collections.disjoint(step.sources(), ownCommits));
    }

    /** Returns whether {@code tip} differs from the base within two functions of an own edit, or next to it. */
    boolean mayConflict(Commit head, Set<String> ownCommits, Commit tip) {
        OwnDiff diff = computeOwnDiff(head, ownCommits);
        Map<Element, String> base = new HashMap<>(head.state());
        diff.edits().forEach((key, edit) -> base.put(key, edit.oldValue()));
        Set<Element> otherKeys =
                Sets.union(ModelRepository.computeEdits(base, tip.state()).keySet(), diff.concurrentKeys());
        return diff.edits().keySet().stream()
                .filter(key -> !key.file().equals(ModelRepository.LOG))
                .anyMatch(key -> otherKeys.stream()
                        .anyMatch(other -> other.file().equals(key.file())
                                && (Math.min(key.index(), other.index()) == ModelRepository.PATH_INDEX
                                        || Math.abs(key.index() - other.index()) <= 2
                                        || areAdjacent(key, other, base))));
    }

    private static boolean areAdjacent(Element first, Element second, Map<Element, String> state) {
        return IntStream.range(Math.min(first.index(), second.index()) + 1, Math.max(first.index(), second.index()))
                .allMatch(index -> state.get(new Element(first.file(), index)) == null);
    }

    private OwnDiff computeOwnDiff(Commit head, Set<String> ownCommits) {
        Map<Element, Edit> edits = new HashMap<>();
        Set<Element> concurrentKeys = new HashSet<>();
        Set<String> otherCommits = new HashSet<>(Sets.difference(head.ancestors(), ownCommits));
        steps.stream()
                .filter(step -> !step.sources().isEmpty() && head.ancestors().containsAll(step.sources()))
                .forEach(step -> otherCommits.remove(step.commit().id()));
        for (Commit commit : repository.sortCommits(ownCommits)) {
            repository.getEdits(commit).forEach((key, edit) -> {
                Edit earlier = edits.get(key);
                if (earlier == null
                        ? Sets.difference(otherCommits, commit.ancestors()).stream()
                                .anyMatch(id -> repository
                                        .getEdits(repository.getCommit(id))
                                        .containsKey(key))
                        : !Objects.equals(earlier.newValue(), edit.oldValue())) {
                    concurrentKeys.add(key);
                }
                edits.put(key, earlier == null ? edit : new Edit(earlier.oldValue(), edit.newValue()));
            });
        }
        return new OwnDiff(edits, concurrentKeys);
    }
}
