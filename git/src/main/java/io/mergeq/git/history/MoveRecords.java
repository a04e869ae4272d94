package io.mergeq.git.history;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.SquashedMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The facts about moves of the mainline that its history does not show. They are refs on the remote, so a restore does not lose
 * them. Each is a chain of commits without files, whose messages have only ids, so it keeps no removed content.
 * Each mirror has a copy, because a rollback of the remote can lose them.
 */
public record MoveRecords(Mirror mirror) {
    private static final String REMOVED_NAME = "removed/";
    /** Has a copy of each removal from a branch other than the default one, so that one listing finds them all. */
    private static final String SHARED_PREFIX = QueueRefs.DEFAULT.getOwnRef("removed-from-branches/");

    private static final String UNSEEN_NAME = "unseen/";

    // These lines follow a landing. Each id has its own line, because hooks may limit the length of a line.
    private static final String CHANGE_PREFIX = "Change: ";
    private static final String LISTED_PREFIX = "Listed: ";

    /** A record has the newest commits of its move. */
    private static final int MAX_COMMIT_COUNT = 10_000;

    /** A hook may limit the size of a message, so a refused record is pushed again with this many times fewer entries per commit. */
    private static final int SPLIT_FACTOR = 10;

    private static final Duration PUSH_TIMEOUT = Duration.ofMinutes(2);

    /** A commit that a force-push removed. {@code change} and {@code listedCommits} come from the trailers of a landing. */
    public record RemovedCommit(String id, @Nullable ChangeId change, List<String> listedCommits) {
        /** Returns whether this commit, or one that it has landed, is among {@code ids}. */
        public boolean containsAny(Set<String> ids) {
            return ids.contains(id) || listedCommits.stream().anyMatch(ids::contains);
        }

        /** The unchanged branch of a removed landing repeats it on purpose, as after a landing on the wrong branch. */
        public boolean isLandingOf(String head) {
            return listedCommits.contains(head);
        }
    }

    /** {@code lostRecords} are those of {@code records} that only the mirror has. */
    private record Listing(Set<String> lostRecords, Set<String> records) {}

    /** Copies new records to the mirror, and pushes those that the remote has lost. */
    public void synchronizeRecords() throws GitException {
        for (String prefix : List.of(getPrefix(REMOVED_NAME), getPrefix(UNSEEN_NAME))) {
            Listing listing = fetchRecords(prefix);
            pushRecords(prefix, listing.lostRecords());
            if (isShared(prefix) && !listing.records().isEmpty()) {
                // Release 0.6 made no copies.
                Listing copies = fetchRecords(SHARED_PREFIX);
                pushRecords(
                        SHARED_PREFIX,
                        Sets.union(copies.lostRecords(), Sets.difference(listing.records(), copies.records())));
            }
        }
    }

    private void pushRecords(String prefix, Set<String> records) throws GitException {
        for (String id : records) {
            mirror.pushRefs(List.of(id + ":" + prefix + id), PUSH_TIMEOUT).requireSuccess();
        }
    }

    private boolean isShared(String prefix) {
        return !mirror.getRefs().usesDefaultNames() && prefix.equals(getPrefix(REMOVED_NAME));
    }

    /** Records the commits that the move from {@code oldCommit} to the fetched {@code tip} removes, if any. */
    public void recordRemovedCommits(String oldCommit, String tip) throws GitException {
        List<String> entries = Lists.transform(findRemovedCommits(oldCommit, tip), MoveRecords::formatEntry);
        pushRecord(getPrefix(REMOVED_NAME), "Commits that a force-push removed", entries, tip);
    }

    /** Returns the commits that the move from {@code oldCommit} to the fetched {@code tip} removes, without recording them. */
    public List<RemovedCommit> findRemovedCommits(String oldCommit, String tip) throws GitException {
        if (!mirror.tryFetchCommits(List.of(oldCommit))) {
            return List.of(new RemovedCommit(oldCommit, null, List.of()));
        }
        List<RemovedCommit> commits = new ArrayList<>();
        new CommitReader(mirror.getGit()).readCommits(listCommits(tip + ".." + oldCommit), List.of("%H", "%B"), row -> {
            ChangeId change = SquashedMessage.findChangeId(row.get(1));
            commits.add(new RemovedCommit(
                    row.get(0), change, change == null ? List.of() : SquashedMessage.findListedCommits(row.get(1))));
        });
        return commits;
    }

    /** Records the commits that the fetched {@code tip} has gained since {@code oldCommit}, the tip in a restored state. */
    public void recordUnseenCommits(String oldCommit, String tip) throws GitException {
        String range = mirror.tryFetchCommits(List.of(oldCommit)) ? oldCommit + ".." + tip : tip;
        pushRecord(
                getPrefix(UNSEEN_NAME), "Commits that a restored queue has not seen arrive", listCommits(range), tip);
    }

    /** Omits the commits that have returned to the fetched {@code tip}, because an undone force-push or an outdated read recorded them. */
    public List<RemovedCommit> readRemovedCommits(String tip) throws GitException {
        return parseRemovals(fetchRecords(getPrefix(REMOVED_NAME)).records(), tip);
    }

    /** Like {@link #readRemovedCommits}, for all branches except this queue's and the default one. */
    public List<RemovedCommit> readRemovalsOfOtherBranches(String tip) throws GitException {
        Set<String> records = fetchRecords(SHARED_PREFIX).records();
        return records.isEmpty()
                ? List.of()
                : parseRemovals(
                        Sets.difference(
                                records, fetchRecords(getPrefix(REMOVED_NAME)).records()),
                        tip);
    }

    private List<RemovedCommit> parseRemovals(Set<String> records, String tip) throws GitException {
        List<RemovedCommit> commits = new ArrayList<>();
        for (String line : readLines(records)) {
            if (line.startsWith(CHANGE_PREFIX)) {
                String id = commits.remove(commits.size() - 1).id();
                commits.add(
                        new RemovedCommit(id, new ChangeId(line.substring(CHANGE_PREFIX.length())), new ArrayList<>()));
            } else if (line.startsWith(LISTED_PREFIX)) {
                commits.get(commits.size() - 1).listedCommits().add(line.substring(LISTED_PREFIX.length()));
            } else {
                commits.add(new RemovedCommit(line, null, List.of()));
            }
        }
        if (!commits.isEmpty()) {
            String ids = String.join("\n", Lists.transform(commits, RemovedCommit::id)) + "\n";
            Set<String> returnedIds =
                    Sets.difference(listPresentCommits(ids, "--no-walk"), listPresentCommits(ids, "^" + tip));
            commits.removeIf(commit -> returnedIds.contains(commit.id()));
        }
        return commits;
    }

    private Set<String> listPresentCommits(String ids, String argument) throws GitException {
        return ImmutableSet.copyOf(CommitReader.splitIds(mirror.getGit()
                .runWithInput(ids, "rev-list", "--ignore-missing", "--stdin", argument)
                .output()));
    }

    /** Returns the commits that reached the mainline in a period of which a restore or a recovery has lost the requests. */
    public Set<String> readUnseenCommits() throws GitException {
        return Set.copyOf(readLines(fetchRecords(getPrefix(UNSEEN_NAME)).records()));
    }

    private String getPrefix(String name) {
        return mirror.getRefs().getOwnRef(name);
    }

    private List<String> listCommits(String range) throws GitException {
        return mirror.getGit()
                .runCommand("rev-list", "--max-count=" + MAX_COMMIT_COUNT, range)
                .output()
                .lines()
                .toList();
    }

    private static String formatEntry(RemovedCommit commit) {
        StringJoiner lines = new StringJoiner("\n").add(commit.id());
        if (commit.change() != null) {
            lines.add(CHANGE_PREFIX + commit.change());
            commit.listedCommits().forEach(id -> lines.add(LISTED_PREFIX + id));
        }
        return lines.toString();
    }

    /** The record depends only on the move and the remote's hooks, so a repeated or concurrent push adds no second one. */
    private void pushRecord(String prefix, String subject, List<String> entries, String tip) throws GitException {
        if (entries.isEmpty()) {
            return;
        }
        long timeS = Long.parseLong(
                mirror.getGit().runCommand("log", "-1", "--format=%ct", tip).getFirstLine());
        for (int size = entries.size(); ; size = Math.max(1, size / SPLIT_FACTOR)) {
            String commit = writeRecord(subject, Lists.partition(entries, size), timeS);
            String ref = prefix + commit;
            GitResult push = mirror.pushRefs(List.of(commit + ":" + ref), PUSH_TIMEOUT);
            if (push.exitStatus() == 0 || mirror.listRemoteRefs(prefix).contains(ref)) {
                createLocalRefs(prefix, Set.of(commit));
                if (isShared(prefix)) {
                    pushRecords(SHARED_PREFIX, Set.of(commit));
                }
                return;
            }
            if (size == 1) {
                throw new GitException("the queue follows the mainline only after a push of " + ref + ", which failed: "
                        + push.errorOutput().strip() + " " + push.output().strip());
            }
        }
    }

    /** Writes a chain with one commit for each of {@code parts}, and returns its tip. */
    private String writeRecord(String subject, List<List<String>> parts, long timeS) throws GitException {
        CommitWriter writer = new CommitWriter(mirror);
        String tree = writer.writeEmptyTree();
        List<String> parents = List.of();
        for (List<String> entries : parts) {
            String message = subject + "\n\n" + String.join("\n", entries) + "\n";
            parents = List.of(writer.writeInternalCommit(tree, parents, timeS, message));
        }
        return parents.get(0);
    }

    /** Copies the remote's new records below {@code prefix} to the mirror. */
    private Listing fetchRecords(String prefix) throws GitException {
        Set<String> localRecords = parseRecords(
                prefix,
                mirror.getGit()
                        .runCommand("for-each-ref", "--format=%(objectname)%09%(refname)", prefix)
                        .output());
        Set<String> remoteRecords = parseRecords(prefix, mirror.listRemoteRefs(prefix));
        Set<String> newRecords = Sets.difference(remoteRecords, localRecords);
        if (!newRecords.isEmpty()) {
            mirror.fetchCommits(newRecords);
            createLocalRefs(prefix, newRecords);
        }
        return new Listing(Sets.difference(localRecords, remoteRecords), Sets.union(remoteRecords, localRecords));
    }

    private static Set<String> parseRecords(String prefix, String refs) {
        return Pattern.compile("([0-9a-f]{40})\\t" + Pattern.quote(prefix) + "\\1")
                .matcher(refs)
                .results()
                .map(match -> match.group(1))
                .collect(ImmutableSet.toImmutableSet());
    }

    /** After a failure, as in a concurrent update, the next {@link #fetchRecords} repeats it. */
    private void createLocalRefs(String prefix, Set<String> records) throws GitException {
        StringBuilder updates = new StringBuilder();
        records.forEach(id -> updates.append("update " + prefix + id + " " + id + "\n"));
        mirror.getGit().runUnchecked(updates.toString(), List.of("update-ref", "--stdin"));
    }

    private List<String> readLines(Set<String> records) throws GitException {
        if (records.isEmpty()) {
            return List.of();
        }
        return mirror.getGit()
                .runWithInput(String.join("\n", records) + "\n", "log", "--format=%b", "--stdin")
                .output()
                .lines()
                .filter(line -> !line.isEmpty())
                .toList();
    }
}
