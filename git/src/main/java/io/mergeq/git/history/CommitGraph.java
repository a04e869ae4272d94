package io.mergeq.git.history;

import com.google.common.base.Splitter;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.SquashedMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commits of some branches and of the mainline, from a common ancestor of all their fork points. Immutable. */
public final class CommitGraph {
    private static final List<String> COMMIT_FIELDS = List.of("%H", "%P", "%an <%ae> %at", "%cn <%ce>", "%B");
    private static final Splitter ID_SPLITTER = Splitter.on(' ').omitEmptyStrings();
    private static final Pattern NAMED_REVERT = Pattern.compile("This reverts commit ([0-9a-f]{40})");

    /** Parents first. */
    private final List<Commit> commits;

    private final Map<String, Integer> indexesById = new HashMap<>();
    private final int[][] parentIndexes;

    /**
     * One commit. Its parents may be outside the graph.
     *
     * @param author its name, address and time
     * @param committer its name and address
     * @param change the id in its trailer; null if mergeq did not create it
     * @param listedCommits the commits that its trailers list; empty if release 0.4 or earlier created it
     * @param namedReverts the commits that its message calls reverted
     */
    public record Commit(
            String id,
            List<String> parents,
            String author,
            String committer,
            @Nullable ChangeId change,
            List<String> listedCommits,
            List<String> namedReverts) {
        public boolean isMerge() {
            return parents.size() > 1;
        }
    }

    /** An immutable set of the graph's commits. It iterates over parents first. */
    public final class CommitSet implements Iterable<Commit> {
        private final BitSet indexes;

        private CommitSet(BitSet indexes) {
            this.indexes = indexes;
        }

        public boolean contains(String id) {
            Integer index = indexesById.get(id);
            return index != null && indexes.get(index);
        }

        public boolean containsAny(Collection<String> ids) {
            return ids.stream().anyMatch(this::contains);
        }

        public boolean isEmpty() {
            return indexes.isEmpty();
        }

        public CommitSet plus(CommitSet other) {
            return combineSets(other, BitSet::or);
        }

        public CommitSet minus(CommitSet other) {
            return combineSets(other, BitSet::andNot);
        }

        public CommitSet intersect(CommitSet other) {
            return combineSets(other, BitSet::and);
        }

        private CommitSet combineSets(CommitSet other, BiConsumer<BitSet, BitSet> operation) {
            BitSet result = (BitSet) indexes.clone();
            operation.accept(result, other.indexes);
            return new CommitSet(result);
        }

        /** Returns these commits and their ancestors. */
        public CommitSet addAncestors() {
            BitSet result = (BitSet) indexes.clone();
            for (int index = result.length() - 1; index >= 0; index = result.previousSetBit(index - 1)) {
                for (int parentIndex : parentIndexes[index]) {
                    result.set(parentIndex);
                }
            }
            return new CommitSet(result);
        }

        /** Returns these commits and their descendants. */
        CommitSet addDescendants() {
            BitSet result = (BitSet) indexes.clone();
            for (int index = Math.max(0, result.nextSetBit(0)); index < commits.size(); index++) {
                for (int parentIndex : parentIndexes[index]) {
                    result.set(index, result.get(index) || result.get(parentIndex));
                }
            }
            return new CommitSet(result);
        }

        /** Returns the commits that have no child in this set. */
        public CommitSet findTips() {
            BitSet result = (BitSet) indexes.clone();
            indexes.stream()
                    .flatMap(index -> Arrays.stream(parentIndexes[index]))
                    .forEach(result::clear);
            return new CommitSet(result);
        }

        public Stream<Commit> stream() {
            return indexes.stream().mapToObj(commits::get);
        }

        public List<String> listIds() {
            return stream().map(Commit::id).toList();
        }

        @Override
        public Iterator<Commit> iterator() {
            return stream().iterator();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof CommitSet set && indexes.equals(set.indexes);
        }

        @Override
        public int hashCode() {
            return indexes.hashCode();
        }
    }

    private CommitGraph(List<Commit> commits) {
        this.commits = commits;
        commits.forEach(commit -> indexesById.put(commit.id(), indexesById.size()));
        parentIndexes = commits.stream()
                .map(commit -> streamIndexes(commit.parents()).toArray())
                .toArray(int[][]::new);
    }

    /** Reads what {@code mainline} and {@code tips} reach. The oldest commit may have only its id. */
    public static CommitGraph readGraph(
            Git git, String mainline, Collection<String> tips, GraphBudget.Reservation reservation)
            throws GitException {
        List<Commit> commits = new ArrayList<>();
        List<String> revisions = new ArrayList<>(tips);
        revisions.add(mainline);
        findForkPoint(git, mainline, tips, reservation).ifPresent(id -> {
            commits.add(new Commit(id, List.of(), "", "", null, List.of(), List.of()));
            revisions.add("^" + id);
        });
        Interner<String> strings = Interners.newStrongInterner();
        new CommitReader(git)
                .readCommits(
                        listCommits(git, mainline, revisions, reservation),
                        COMMIT_FIELDS,
                        row -> commits.add(parseCommit(row, strings)));
        return new CommitGraph(commits);
    }

    /** Returns the lines of {@code git rev-list} for {@code revisions}, parents first, once {@code reservation} covers them. */
    private static Iterable<String> listCommits(
            Git git, String mainline, List<String> revisions, GraphBudget.Reservation reservation, String... options)
            throws GitException {
        String input = String.join("\n", revisions) + "\n";
        List<String> arguments = Lists.newArrayList("rev-list", "--topo-order", "--reverse", "--stdin");
        Collections.addAll(arguments, options);
        int freeCount = reservation.getFreeCommitCount();
        List<String> limitedArguments = new ArrayList<>(arguments);
        limitedArguments.add("--max-count=" + (freeCount + 1));
        String output =
                git.runUnchecked(input, limitedArguments).requireSuccess().output();
        if (output.lines().count() > freeCount) {
            reservation.reserveCommits(
                    Integer.parseInt(git.runWithInput(input, "rev-list", "--count", "--stdin")
                            .getFirstLine()),
                    mainline);
            output = git.runUnchecked(input, arguments).requireSuccess().output();
        }
        return CommitReader.splitIds(output);
    }

    /** Returns a common ancestor of the mainline commits at which {@code tips} left or merged the mainline, if there is one. */
    private static Optional<String> findForkPoint(
            Git git, String mainline, Collection<String> tips, GraphBudget.Reservation reservation)
            throws GitException {
        List<String> revisions = new ArrayList<>(tips);
        revisions.add("^" + mainline);
        Map<String, Boolean> reachesMainlineById = new HashMap<>();
        Set<String> boundary = new LinkedHashSet<>();
        List<String> roots = new ArrayList<>();
        for (String line : listCommits(git, mainline, revisions, reservation, "--parents")) {
            List<String> ids = ID_SPLITTER.splitToList(line);
            List<String> parents = ids.subList(1, ids.size());
            parents.stream().filter(id -> !reachesMainlineById.containsKey(id)).forEachOrdered(boundary::add);
            if (parents.isEmpty()) {
                roots.add(ids.get(0));
            }
            reachesMainlineById.put(
                    ids.get(0), parents.stream().anyMatch(id -> reachesMainlineById.getOrDefault(id, true)));
        }
        if (!tips.stream().allMatch(id -> reachesMainlineById.getOrDefault(id, true))) {
            return Optional.empty();
        }
        if (!roots.isEmpty()) {
            boundary.addAll(findCommitsBeforeImports(git, mainline, roots));
        }
        if (boundary.size() < 2) {
            return Optional.of(boundary.stream().findFirst().orElse(mainline));
        }
        List<String> arguments = new ArrayList<>(List.of("merge-base", "--octopus"));
        arguments.addAll(boundary);
        return git.runUnchecked("", arguments).output().lines().findFirst();
    }

    /**
     * An imported history never left the mainline, so any landing may hold its {@code roots}. Returns the first parents of the
     * landings that list one of them or, as in release 0.4, have its author time. That avoids reading every message.
     */
    private static List<String> findCommitsBeforeImports(Git git, String mainline, List<String> roots)
            throws GitException {
        Set<String> authorTimes = Set.copyOf(
                git.runWithInput(String.join("\n", roots) + "\n", "log", "--no-walk", "--format=%at", "--stdin")
                        .output()
                        .lines()
                        .toList());
        return Stream.concat(
                        searchMessages(git, mainline, Lists.transform(roots, id -> SquashedMessage.COMMIT_PREFIX + id)),
                        searchMessages(git, mainline, List.of(SquashedMessage.CHANGE_ID_PREFIX))
                                .filter(fields -> authorTimes.contains(fields.get(0))))
                .flatMap(fields -> fields.stream().skip(1).limit(1))
                .toList();
    }

    /** Returns the author time and the parents of each commit of {@code mainline} whose message has one of {@code texts}. */
    private static Stream<List<String>> searchMessages(Git git, String mainline, List<String> texts)
            throws GitException {
        List<String> arguments = new ArrayList<>(List.of("log", "--format=%at %P", "--fixed-strings", mainline));
        texts.forEach(text -> arguments.add("--grep=" + text));
        return git.runUnchecked("", arguments).requireSuccess().output().lines().map(ID_SPLITTER::splitToList);
    }

    private static Commit parseCommit(List<String> row, Interner<String> strings) {
        String message = row.get(4);
        return new Commit(
                strings.intern(row.get(0)),
                List.copyOf(Lists.transform(ID_SPLITTER.splitToList(row.get(1)), strings::intern)),
                row.get(2),
                strings.intern(row.get(3)),
                SquashedMessage.findChangeId(message),
                List.copyOf(SquashedMessage.findListedCommits(message)),
                NAMED_REVERT
                        .matcher(message)
                        .results()
                        .map(match -> match.group(1))
                        .toList());
    }

    private IntStream streamIndexes(Collection<String> ids) {
        return ids.stream().map(indexesById::get).filter(Objects::nonNull).mapToInt(Integer::intValue);
    }

    CommitSet getCommits() {
        BitSet indexes = new BitSet();
        indexes.set(0, commits.size());
        return new CommitSet(indexes);
    }

    /** Returns the elements of {@code ids} that are in the graph. */
    public CommitSet selectCommits(Collection<String> ids) {
        BitSet indexes = new BitSet();
        streamIndexes(ids).forEach(indexes::set);
        return new CommitSet(indexes);
    }

    /** Maps the diff of each later commit that reaches {@code ancestor} to that commit, oldest first. */
    Map<Diff, Commit> findLaterDiffs(Commit ancestor) {
        CommitSet descendants = selectCommits(List.of(ancestor.id())).addDescendants();
        Map<Diff, Commit> commitsByDiff = new LinkedHashMap<>();
        for (Commit commit : descendants) {
            // After `git pull`, the ancestor is on the second parent.
            commit.parents().stream()
                    .filter(descendants::contains)
                    .findFirst()
                    .ifPresent(parent -> commitsByDiff.put(new Diff(parent, commit.id()), commit));
        }
        return commitsByDiff;
    }

    /** Returns consecutive diffs from {@code start} to {@code end}: one for each commit on a path between them, or else only one. */
    List<Diff> listSteps(String start, String end) {
        CommitSet descendants = selectCommits(List.of(start)).addDescendants();
        List<Diff> steps = new ArrayList<>();
        for (String id = end;
                !id.equals(start);
                id = steps.get(steps.size() - 1).base()) {
            Optional<String> parent = streamIndexes(List.of(id))
                    .mapToObj(commits::get)
                    .flatMap(commit -> commit.parents().stream())
                    .filter(descendants::contains)
                    .findFirst();
            steps.add(new Diff(parent.orElse(start), id));
        }
        return Lists.reverse(steps);
    }

    /** Returns the id of the oldest commit. */
    public String getForkPoint() {
        return commits.get(0).id();
    }

    /** Returns the commits that {@code id} reaches, including itself. */
    public CommitSet findAncestors(String id) {
        return selectCommits(List.of(id)).addAncestors();
    }
}
