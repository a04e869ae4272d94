package io.mergeq.worker.command;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.ModifiedPaths;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Ranks the changes of one failed build by the evidence that its errors give against them. The strongest is having
 * written a named line. Next is having modified a file that is named without a line, as a declaration that an error
 * refers to is. The weakest is having modified other lines of a named file. Changes that modified one file share its score.
 */
final class HintFinder {
    private static final int MAX_LOCATION_COUNT = 200;
    private static final int MAX_BLAME_COUNT = 16;
    private static final Duration GIT_TIMEOUT = Duration.ofSeconds(2);

    private static final double LINE_SCORE = 1;
    private static final double FILE_SCORE = 0.5;
    private static final double OTHER_LINE_SCORE = 0.05;

    private final Git git;
    private final String mainlineCommit;
    private final List<String> commits;
    private final Map<Integer, Double> scoresByIndex = new HashMap<>();
    private int blameCount;

    private HintFinder(Git git, String mainlineCommit, List<String> commits) {
        this.git = git.withTimeout(GIT_TIMEOUT);
        this.mainlineCommit = mainlineCommit;
        this.commits = commits;
    }

    /**
     * Returns the most probable cause first, and of equal ones the latest. An error of git shortens the result.
     *
     * @param commits the commit of each change of {@code request}
     */
    static List<ChangeId> findHints(
            Git git, BuildRequest request, List<String> commits, List<ErrorLocation> locations) {
        if (locations.isEmpty()) {
            return List.of();
        }
        HintFinder finder = new HintFinder(git, Objects.requireNonNull(request.mainlineCommit()), commits);
        try {
            finder.scoreChanges(locations.subList(0, Math.min(locations.size(), MAX_LOCATION_COUNT)));
        } catch (GitException e) {
            LoggerFactory.getLogger(HintFinder.class)
                    .warn("Cannot match the errors of build {} with its changes: {}", request.id(), e.getMessage());
        }
        Comparator<Map.Entry<Integer, Double>> order =
                Map.Entry.<Integer, Double>comparingByValue().thenComparing(Map.Entry::getKey);
        return finder.scoresByIndex.entrySet().stream()
                .sorted(order.reversed())
                .map(entry -> request.changes().get(entry.getKey()).id())
                .toList();
    }

    private void scoreChanges(List<ErrorLocation> locations) throws GitException {
        ListMultimap<String, Integer> indexesByPath = LinkedListMultimap.create();
        List<Set<String>> modifiedPaths = ModifiedPaths.readPaths(git, mainlineCommit, commits);
        for (int index = 0; index < modifiedPaths.size(); index++) {
            for (String path : modifiedPaths.get(index)) {
                indexesByPath.put(path, index);
            }
        }
        for (ErrorLocation location : locations) {
            List<String> paths = location.findMatches(indexesByPath.keySet());
            int lineWriter = paths.size() == 1 ? findLineWriter(paths.get(0), location.lineNumber()) : -1;
            if (lineWriter >= 0) {
                scoresByIndex.put(lineWriter, LINE_SCORE);
                continue;
            }
            List<Integer> indexes = paths.stream()
                    .flatMap(path -> indexesByPath.get(path).stream())
                    .distinct()
                    .toList();
            double score = location.lineNumber() == 0 ? FILE_SCORE : OTHER_LINE_SCORE;
            indexes.forEach(index -> scoresByIndex.merge(index, score / indexes.size(), Math::max));
        }
    }

    /** Returns the index of the change that last wrote the line, or -1 if that is unknown or the mainline has the line. */
    private int findLineWriter(String path, int lineNumber) throws GitException {
        if (lineNumber == 0 || ++blameCount > MAX_BLAME_COUNT) {
            return -1;
        }
        String range = mainlineCommit + ".." + commits.get(commits.size() - 1);
        GitResult blame = git.runUnchecked(
                "",
                List.of(
                        "blame",
                        "--porcelain",
                        "--no-textconv",
                        "-L" + lineNumber + "," + lineNumber,
                        range,
                        "--",
                        path));
        return blame.exitStatus() == 0 ? commits.indexOf(blame.getFirstLine().split(" ", 2)[0]) : -1;
    }
}
