package io.mergeq.git.history;

import com.google.common.collect.Lists;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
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
 */
public record MoveRecords(Mirror mirror) {
    private static final String REMOVED_PREFIX = "refs/mergeq/removed/";
    private static final String UNSEEN_PREFIX = "refs/mergeq/unseen/";

    // These lines follow a landing. Each id has its own line, because hooks may limit the length of a line.
    private static final String CHANGE_PREFIX = "Change: ";
    private static final String LISTED_PREFIX = "Listed: ";

    /** A record has the newest commits of its move. */
    private static final int MAX_COMMIT_COUNT = 10_000;

    /** A hook may limit the size of a message, so a refused record is pushed again with this many times fewer entries per commit. */
    private static final int SPLIT_FACTOR = 10;

    private static final Duration PUSH_TIMEOUT = Duration.ofMinutes(2);

    /** A commit that a force-push removed. {@code change} and {@code listedCommits} come from the trailers of a landing. */
    public record RemovedCommit(String id, @Nullable ChangeId change, List<String> listedCommits) {}

    /** Records the commits that the move from {@code oldCommit} to the fetched {@code tip} removes, if any. */
    public void recordRemovedCommits(String oldCommit, String tip) throws GitException {
        List<String> entries = new ArrayList<>();
        if (mirror.tryFetchCommits(List.of(oldCommit))) {
            new CommitReader(mirror.getGit())
                    .readCommits(
                            listCommits(tip + ".." + oldCommit),
                            List.of("%H", "%B"),
                            row -> entries.add(formatEntry(row.get(0), row.get(1))));
        } else {
            entries.add(oldCommit);
        }
        pushRecord(REMOVED_PREFIX, "Commits that a force-push removed", entries, tip);
    }

    /** Records the commits that the fetched {@code tip} has gained since {@code oldCommit}, the tip in a restored state. */
    public void recordUnseenCommits(String oldCommit, String tip) throws GitException {
        String range = mirror.tryFetchCommits(List.of(oldCommit)) ? oldCommit + ".." + tip : tip;
        pushRecord(UNSEEN_PREFIX, "Commits that a restored queue has not seen arrive", listCommits(range), tip);
    }

    public List<RemovedCommit> readRemovedCommits() throws GitException {
        List<RemovedCommit> commits = new ArrayList<>();
        for (String line : readLines(REMOVED_PREFIX)) {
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
        return commits;
    }

    /** Returns the commits that reached the mainline in a period of which a restore or a recovery has lost the requests. */
    public Set<String> readUnseenCommits() throws GitException {
        return Set.copyOf(readLines(UNSEEN_PREFIX));
    }

    private List<String> listCommits(String range) throws GitException {
        return mirror.getGit()
                .runCommand("rev-list", "--max-count=" + MAX_COMMIT_COUNT, range)
                .output()
                .lines()
                .toList();
    }

    private static String formatEntry(String commit, String message) {
        StringJoiner lines = new StringJoiner("\n").add(commit);
        ChangeId change = SquashedMessage.findChangeId(message);
        if (change != null) {
            lines.add(CHANGE_PREFIX + change);
            SquashedMessage.findListedCommits(message).forEach(id -> lines.add(LISTED_PREFIX + id));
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

    private List<String> readLines(String prefix) throws GitException {
        List<String> records = Pattern.compile("([0-9a-f]{40})\\t" + prefix + "\\1")
                .matcher(mirror.listRemoteRefs(prefix))
                .results()
                .map(match -> match.group(1))
                .toList();
        if (records.isEmpty()) {
            return List.of();
        }
        mirror.fetchCommits(records);
        return mirror.getGit()
                .runWithInput(String.join("\n", records) + "\n", "log", "--format=%b", "--stdin")
                .output()
                .lines()
                .filter(line -> !line.isEmpty())
                .toList();
    }
}
