package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.mergeq.coordinator.landing.ModelRepository.Commit;
import io.mergeq.coordinator.landing.ModelRepository.Edit;
import io.mergeq.coordinator.landing.ModelRepository.Element;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitResult;
import io.mergeq.git.submission.InvalidBranchException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs stacks, renames, union merges, merges of the mainline, exact and inexact reverts, force-pushes and restores through submission, builds and
 * landing, and compares each result with a {@link ContentOracle} and a {@link ProvenanceOracle}. It also runs the commands that refusals name.
 */
class RandomHistoryTest {
    private static final int ACTION_COUNT = 70;

    /** The events that preceded a checked landing, in any seed. */
    private static final Set<Event> COVERED_EVENTS = ConcurrentHashMap.newKeySet();

    private final LandingFixture queue;
    private final OwnDiffFixture history;
    private final ModelRepository repository;
    private final ContentOracle oracle;
    private final ProvenanceOracle provenance;
    private final Set<String> pushedCommits = new HashSet<>();
    private final Set<Event> events = EnumSet.noneOf(Event.class);
    private final List<Commit> heads = new ArrayList<>();
    private final Map<String, Submitted> changes = new LinkedHashMap<>();
    private RandomGenerator random;
    private Commit tip;
    private LandingFixture.Backup backup;
    private int serial;

    private enum Event {
        STACK,
        SQUASHED_PARENT,
        RENAME,
        UNION_EDIT,
        MERGE_OF_MAINLINE,
        REVERT,
        PARTIAL_REVERT,
        MIXED_REVERT,
        REVERT_OF_TWO,
        REPAIR,
        PARTIAL_REAPPLICATION,
        FORCE_PUSH,
        RESTORE
    }

    /** A change with its expected {@code ownCommits}, and the {@code mainline} at its submission. */
    private record Submitted(Commit head, Set<String> ownCommits, Commit mainline) {}

    RandomHistoryTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        history = new OwnDiffFixture(queue);
        repository = new ModelRepository(queue.remote.getRemoteGit());
        oracle = new ContentOracle(repository);
        provenance = new ProvenanceOracle(repository);
    }

    @AfterAll
    static void checkCoverage() {
        assertThat(COVERED_EVENTS).containsExactlyInAnyOrder(Event.values());
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("mergeq.historySeeds", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void landsExactlyTheOwnEdits(int seed) throws IOException {
        random = new SplittableRandom(seed);
        if (seed % 4 == 0) {
            history.enableMergeCommits();
        }
        String root = queue.remote.pushToMainline(Map.of(".gitattributes", "log merge=union\n"));
        Map<Element, String> state = new TreeMap<>();
        IntStream.range(0, 3).forEach(unused -> addFile(state));
        moveMainline(repository.writeCommit(List.of(root), root, state, "Start"));

        // Git itself can duplicate a key, after which the tree has no model.
        for (int count = 0; count < ACTION_COUNT && !tip.hasDuplicates(); count++) {
            int choice = random.nextInt(122);
            if (choice >= 118) {
                submitStack();
            } else if (choice >= 112) {
                resolveFirstChange();
                mergeBranch();
                resolveFirstChange();
            } else if (choice >= 100) {
                revertInexactly();
            } else if (choice < 32) {
                addHead(createEdit(random.nextInt(10) < 7 ? chooseHead() : tip));
            } else if (choice < 60) {
                resolveFirstChange();
            } else if (choice < 71) {
                mergeBranch();
            } else if (choice < 79) {
                submitHead(chooseHead());
            } else if (choice < 83) {
                pushCommit(createEdit(tip));
            } else if (choice < 86) {
                reapplyOneEdit();
            } else if (choice < 93) {
                revertStep();
            } else if (choice < 95) {
                removeLastStep();
            } else {
                backUpOrRestore();
            }
        }

        // A merged cherry-pick of a landing repeats its trailers.
        assertThat(queue.remote.listLandedChangeIds("--first-parent"))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    private void addFile(Map<Element, String> state) {
        String file = "file" + serial++;
        state.put(new Element(file, ModelRepository.PATH_INDEX), "path" + serial++);
        for (int index = 0; index < ModelRepository.FUNCTION_COUNT; index += 2) {
            state.put(new Element(file, index), "v" + serial++);
        }
    }

    private Commit createEdit(Commit parent) throws IOException {
        Map<Element, String> state = new TreeMap<>(parent.state());
        editState(state, repository.getEdits(parent));
        return repository.writeCommit(List.of(parent.id()), parent.id(), state, "Edit");
    }

    private void editState(Map<Element, String> state, Map<Element, Edit> previousEdits) {
        for (int count = random.nextInt(3) / 2; count >= 0; count--) {
            List<Element> pathKeys = state.keySet().stream()
                    .filter(key -> key.index() == ModelRepository.PATH_INDEX)
                    .toList();
            int choice = random.nextInt(13);
            if (choice == 0 || pathKeys.isEmpty()) {
                addFile(state);
                continue;
            }
            Element pathKey = pathKeys.get(random.nextInt(pathKeys.size()));
            switch (choice) {
                case 1 -> state.put(pathKey, "path" + serial++);
                case 2 -> state.keySet().removeIf(key -> key.file().equals(pathKey.file()));
                case 3, 4 -> state.put(new Element(ModelRepository.LOG, serial++), "present");
                case 5, 6 -> undoEdits(state, previousEdits);
                default ->
                    state.put(
                            new Element(pathKey.file(), random.nextInt(ModelRepository.FUNCTION_COUNT)),
                            "v" + serial++);
            }
        }
    }

    /** Returns whether {@code edits} could be undone. A union merge keeps removed lines, so the log only grows. */
    private static boolean undoEdits(Map<Element, String> state, Map<Element, Edit> edits) {
        Map<Element, String> result = new TreeMap<>(state);
        edits.forEach((key, edit) -> result.compute(key, (unusedKey, unusedValue) -> edit.oldValue()));
        boolean isValid = !edits.isEmpty()
                && edits.keySet().stream().noneMatch(key -> key.file().equals(ModelRepository.LOG))
                && ModelRepository.computeEdits(result, state).equals(edits)
                && result.keySet().stream()
                        .allMatch(key -> key.file().equals(ModelRepository.LOG)
                                || result.containsKey(new Element(key.file(), ModelRepository.PATH_INDEX)));
        if (isValid) {
            state.clear();
            state.putAll(result);
        }
        return isValid;
    }

    private Commit chooseHead() {
        return heads.isEmpty() ? tip : heads.get(random.nextInt(Math.max(0, heads.size() - 4), heads.size()));
    }

    private void addHead(Commit head) throws IOException {
        heads.add(head);
        if (random.nextInt(100) < 60) {
            submitHead(head);
        }
    }

    private void submitStack() throws IOException {
        Commit parent = createEdit(tip);
        for (Commit head : List.of(parent, createEdit(parent))) {
            heads.add(head);
            submitHead(head);
        }
    }

    /** Merges as an author does, and gives up on a conflict. */
    private void mergeBranch() throws IOException {
        Commit head = chooseHead();
        Commit other = random.nextInt(5) > 0 ? tip : chooseHead();
        GitResult merge = queue.remote.getRemoteGit().runUnchecked("", List.of("merge-tree", head.id(), other.id()));
        if (merge.exitStatus() == 0
                && !head.ancestors().contains(other.id())
                && !other.ancestors().contains(head.id())) {
            Map<Element, String> state = repository.readState(merge.getFirstLine());
            if (state.values().stream().noneMatch(value -> value.contains("+"))) {
                addHead(repository.writeCommit(List.of(head.id(), other.id()), merge.getFirstLine(), state, "Merge"));
            }
        }
    }

    private void revertStep() throws IOException {
        List<ContentOracle.Step> steps = oracle.listSteps(tip.ancestors());
        if (steps.isEmpty()) {
            return;
        }
        ContentOracle.Step step = steps.get(random.nextInt(Math.max(0, steps.size() - 3), steps.size()));
        Map<Element, String> state = new TreeMap<>(tip.state());
        if (undoEdits(state, step.edits())) {
            String message = random.nextBoolean()
                    ? "Undo"
                    : "This reverts commit " + step.commit().id() + ".";
            Commit revert = repository.writeCommit(List.of(tip.id()), tip.id(), state, message);
            if (random.nextInt(10) < 3) {
                submitHead(revert);
            } else {
                pushCommit(revert);
                events.add(Event.REVERT);
            }
        }
    }

    /** Undoes a part of a landing, two landings, or one together with another edit. Then it continues a branch of the first. */
    private void revertInexactly() throws IOException {
        List<ContentOracle.Step> steps = oracle.listSteps(tip.ancestors()).stream()
                .filter(step -> !step.sources().isEmpty() && !step.edits().isEmpty())
                .toList();
        if (steps.isEmpty()) {
            return;
        }
        int index = random.nextInt(Math.max(0, steps.size() - 3), steps.size());
        ContentOracle.Step step = steps.get(index);
        Map<Element, String> state = new TreeMap<>(tip.state());
        Map<Element, Edit> edits = new TreeMap<>(step.edits());
        Event event = Event.MIXED_REVERT;
        if (edits.size() > 1 && random.nextBoolean()) {
            edits.keySet().retainAll(Set.of(List.copyOf(edits.keySet()).get(random.nextInt(edits.size()))));
            event = Event.PARTIAL_REVERT;
        } else if (index + 1 < steps.size()
                && undoEdits(state, steps.get(index + 1).edits())) {
            event = Event.REVERT_OF_TWO;
        }
        if (!undoEdits(state, edits)) {
            return;
        }
        if (event == Event.MIXED_REVERT) {
            editState(state, Map.of());
        }
        Commit revert = repository.writeCommit(List.of(tip.id()), tip.id(), state, "Undo");
        if (random.nextInt(10) < 3) {
            submitHead(revert);
        } else {
            pushCommit(revert);
        }
        events.add(event);
        addHead(createEdit(Iterables.getLast(repository.sortCommits(step.sources()))));
    }

    /** Pushes one of several edits that the mainline has lost, or else any edit. */
    private void reapplyOneEdit() throws IOException {
        for (ContentOracle.Step step : oracle.listSteps(tip.ancestors())) {
            for (Map.Entry<Element, Edit> entry : step.edits().entrySet()) {
                Edit edit = entry.getValue();
                Map<Element, String> state = new TreeMap<>(tip.state());
                if (step.edits().size() > 1
                        && undoEdits(
                                state,
                                Map.of(
                                        entry.getKey(),
                                        new Edit(/* oldValue= */ edit.newValue(), /* newValue= */ edit.oldValue())))) {
                    pushCommit(repository.writeCommit(List.of(tip.id()), tip.id(), state, "Apply again"));
                    events.add(Event.PARTIAL_REAPPLICATION);
                    return;
                }
            }
        }
        pushCommit(createEdit(tip));
    }

    private void pushCommit(Commit commit) throws IOException {
        oracle.recordStep(commit, Set.of());
        provenance.recordPush(commit);
        pushedCommits.add(commit.id());
        moveMainline(commit);
    }

    private void removeLastStep() throws IOException {
        if (!oracle.listSteps(tip.ancestors()).isEmpty()) {
            moveMainline(repository.getCommit(tip.parents().get(0)));
            events.add(Event.FORCE_PUSH);
        }
    }

    private void moveMainline(Commit commit) throws IOException {
        tip = commit;
        history.moveMainline(commit.id());
    }

    private void backUpOrRestore() throws IOException {
        if (backup == null) {
            backup = queue.createBackup();
            return;
        }
        backup.restoreQueue();
        backup = null;
        provenance.recordRestore();
        events.add(Event.RESTORE);
        history.recordMainline();
        assertThat(queue.remote.listLandedChangeIds()).allMatch(id -> queue.getChange(id) == null);
    }

    private void submitHead(Commit head) throws IOException {
        Optional<String> refusal = trySubmitHead(head);
        if (refusal.isPresent()) {
            repairHead(head, refusal.get());
        }
    }

    /** Runs one command of {@code message}, which refuses {@code head}, and submits the result. An author gives up on a conflict. */
    private void repairHead(Commit head, String message) throws IOException {
        if (message.contains("stacked on only one")) {
            return;
        }
        List<String> commands = OwnDiffFixture.listRepairCommands(message);
        assertThat(commands).as(message).isNotEmpty();
        boolean isAboutLostEdits = message.contains("that the mainline has reverted");
        assertThat(!isAboutLostEdits || provenance.hasEverLostEdit(head, tip))
                .as(message)
                .isTrue();
        int index = random.nextInt(commands.size());
        String branch = "repair" + serial++;
        queue.remote.getRemoteGit().runCommand("branch", branch, head.id());
        // Equal times give equal commit ids in each run.
        if (!history.tryRepairBranch(
                branch,
                "export GIT_COMMITTER_DATE=@" + (1_900_000_000 + serial) + "' +0000'; " + commands.get(index))) {
            return;
        }
        Commit repaired = repository.readCommit(queue.remote.resolveRevision(branch));
        if (repository.sortCommits(repaired.ancestors()).stream().anyMatch(Commit::hasDuplicates)) {
            return;
        }
        if (!commands.get(index).startsWith("git reset --soft")) {
            provenance.checkNewEdits(repaired.state(), head, tip);
        }
        if (isAboutLostEdits && index == 0) {
            assertHasEdits(repaired.state(), provenance.findUndoneEdits(head, tip), message);
        }
        abandonCommits(Sets.difference(head.ancestors(), repaired.ancestors()));
        heads.add(repaired);
        assertThat(trySubmitHead(repaired).filter(text -> !text.contains("stacked on only one")))
                .as(message)
                .isEmpty();
        events.add(Event.REPAIR);
    }

    /** Ends the work on those of {@code copiedCommits} that have not landed. As in git, an edit and its copy can both apply. */
    private void abandonCommits(Set<String> copiedCommits) {
        Set<String> commits = new HashSet<>(copiedCommits);
        oracle.listSteps(tip.ancestors()).forEach(step -> commits.removeAll(step.sources()));
        heads.removeIf(head -> !Collections.disjoint(head.ancestors(), commits));
        changes.forEach((id, change) -> {
            if (queue.getChange(id) != null
                    && !Collections.disjoint(change.head().ancestors(), commits)) {
                queue.cancelChange(id);
            }
        });
    }

    private static void assertHasEdits(Map<Element, String> state, Map<Element, Edit> edits, String description) {
        edits.forEach((key, edit) -> assertThat(state.get(key))
                .as("inherited %s of %s: %s", edit, key, description)
                .isEqualTo(edit.newValue()));
    }

    /** Returns the message of a refusal. */
    private Optional<String> trySubmitHead(Commit head) throws IOException {
        Set<String> pendingCommits = queue.getView().getPendingAndHeldChanges().stream()
                .flatMap(change -> changes.get(change.getId().value()).ownCommits().stream())
                .collect(Collectors.toSet());
        Set<String> ownCommits = oracle.findUnlandedCommits(head, tip, pendingCommits);
        String id = "change" + serial++;
        queue.remote.getRemoteGit().runCommand("branch", id, head.id());
        try {
            history.branches.submitBranch(id);
        } catch (InvalidBranchException e) {
            assertThat(repository.sortCommits(Sets.difference(head.ancestors(), tip.ancestors())))
                    .as(e.getMessage())
                    .anyMatch(commit -> commit.parents().size() > 1
                            || e.getMessage()
                                    .matches(".*(revert|force-push|without their edits|stacked on only one).*"));
            return Optional.of(e.getMessage());
        }
        changes.put(id, new Submitted(head, ownCommits, tip));
        if (queue.getChange(id) == null
                && queue.history.findChange(new ChangeId(id)).outcome().spec().parent() == null) {
            checkFailure(id);
        }
        return Optional.empty();
    }

    private void resolveFirstChange() throws IOException {
        List<String> ids = queue.getView().getPendingChanges().stream()
                .map(change -> change.getId().value())
                .toList();
        if (ids.isEmpty()) {
            queue.getMainline()
                    .getHeldChanges()
                    .forEach(change -> queue.cancelChange(change.getId().value()));
            return;
        }
        String id = ids.get(0);
        if (random.nextInt(20) == 0) {
            queue.cancelChange(id);
            return;
        }
        history.branches.buildAndLand(id);
        if (queue.getChange(id) != null) {
            return;
        }
        if (!(queue.getVerdict(id) instanceof Verdict.Landed landed)) {
            checkFailure(id);
            if (!OwnDiffFixture.listRepairCommands(history.getFailureMessage(id))
                    .isEmpty()) {
                repairHead(changes.get(id).head(), history.getFailureMessage(id));
            }
            return;
        }
        Submitted change = changes.get(id);
        Commit landing = repository.readCommit(landed.commit());
        assertHasEdits(landing.state(), provenance.findUndoneEdits(change.head(), tip), id);
        provenance.checkResult(landing.state(), change.head(), change.mainline(), tip);
        oracle.checkLanding(landing, change.head(), change.ownCommits());
        oracle.checkLanding(landing, change.head(), findUnlandedCommits(change));
        assertThat(Sets.intersection(
                        Sets.difference(landing.ancestors(), tip.ancestors()),
                        change.mainline().ancestors()))
                .as("commits that a force-push removed")
                .isEmpty();
        assertThat(Sets.intersection(change.ownCommits(), pushedCommits))
                .as("direct pushes that a force-push removed")
                .isEmpty();
        oracle.recordStep(landing, change.ownCommits());
        provenance.recordLanding(landing, change.head());
        recordCoverage(id, change);
        tip = landing;
    }

    private void recordCoverage(String id, Submitted change) {
        if (queue.history.findChange(new ChangeId(id)).outcome().spec().parent() != null) {
            events.add(Event.STACK);
        }
        for (Commit commit :
                repository.sortCommits(Sets.difference(change.head().ancestors(), tip.ancestors()))) {
            if (!change.ownCommits().contains(commit.id())) {
                events.add(Event.SQUASHED_PARENT);
            } else if (commit.parents().size() > 1
                    && tip.ancestors().contains(commit.parents().get(1))) {
                events.add(Event.MERGE_OF_MAINLINE);
            }
            repository.getEdits(commit).forEach((key, edit) -> {
                if (key.file().equals(ModelRepository.LOG)) {
                    events.add(Event.UNION_EDIT);
                } else if (key.index() == ModelRepository.PATH_INDEX
                        && edit.oldValue() != null
                        && edit.newValue() != null) {
                    events.add(Event.RENAME);
                }
            });
        }
        COVERED_EVENTS.addAll(events);
    }

    private Set<String> findUnlandedCommits(Submitted change) {
        return Sets.difference(
                oracle.findUnlandedCommits(change.head(), tip, Set.of()),
                change.mainline().ancestors());
    }

    private void checkFailure(String id) {
        Submitted change = changes.get(id);
        Verdict.Failed failure = (Verdict.Failed) queue.getVerdict(id);
        String message = failure.message();
        if (message.startsWith("merge conflict") && findUnlandedCommits(change).equals(change.ownCommits())) {
            assertThat(oracle.mayConflict(change.head(), change.ownCommits(), tip))
                    .as(id + ": " + message)
                    .isTrue();
        } else if (message.contains("of another change, which")) {
            assertThat(findUnlandedCommits(change)).as(id + ": " + message).isNotEqualTo(change.ownCommits());
        } else if (failure.reason() == FailureReason.EMPTY_DIFF && !message.contains("no record")) {
            provenance.checkResult(tip.state(), change.head(), change.mainline(), tip);
            Commit emptyLanding = new Commit(id, List.of(tip.id()), "", tip.state(), Set.of());
            oracle.checkLanding(emptyLanding, change.head(), findUnlandedCommits(change));
        }
    }
}
