package io.mergeq.worker.command;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.ModifiedPaths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Ranks the changes of one failed build by the evidence that its errors give against them. The strongest is having
 * written a named line. Weaker kinds add up: having edited a line with an identifier of a named line, having modified a
 * file that is named without a line, and having modified other lines of a named file. The first two of those find the
 * declaration that an error refers to. The changes that one piece of evidence applies to share its score.
 */
final class HintFinder {
    private static final int MAX_LOCATION_COUNT = 200;
    private static final int MAX_BLAME_COUNT = 16;
    private static final Duration GIT_TIMEOUT = Duration.ofSeconds(2);

    /** Short words, and words that many changes edit, are mostly keywords. */
    private static final Pattern IDENTIFIER = Pattern.compile("\\b[A-Za-z_]\\w{3,99}\\b");

    private static final int MAX_IDENTIFIER_EDITOR_COUNT = 3;
    private static final int MAX_IDENTIFIER_COUNT = 8;

    private static final double LINE_SCORE = 100;
    private static final double IDENTIFIER_SCORE = 0.5;
    private static final double FILE_SCORE = 0.5;
    private static final double OTHER_LINE_SCORE = 0.05;

    private final Git git;
    private final String mainlineCommit;
    private final List<String> commits;
    private final Map<Integer, Double> scoresByIndex = new HashMap<>();
    private final Set<String> identifiers = new LinkedHashSet<>();
    private int blameCount;

    private HintFinder(Git git, String mainlineCommit, List<String> commits) {
        this.git = git.withTimeout(GIT_TIMEOUT).withOutputLimit(BuildCommits.MAX_DIFF_BYTES);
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
        if (locations.isEmpty() || commits.isEmpty()) {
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
        List<ErrorLocation> unmodifiedLocations = new ArrayList<>();
        for (ErrorLocation location : locations) {
            List<String> paths = location.findMatches(indexesByPath.keySet());
            int lineWriter = paths.size() == 1 ? analyzeLine(paths.get(0), location.lineNumber()) : -1;
            if (lineWriter >= 0) {
                scoresByIndex.put(lineWriter, LINE_SCORE);
            } else if (paths.isEmpty()) {
                unmodifiedLocations.add(location);
            } else {
                List<Integer> indexes = paths.stream()
                        .flatMap(path -> indexesByPath.get(path).stream())
                        .distinct()
                        .toList();
                double score = location.lineNumber() == 0 ? FILE_SCORE : OTHER_LINE_SCORE;
                indexes.forEach(index -> scoresByIndex.merge(index, score / indexes.size(), Math::max));
            }
        }
        for (ErrorLocation location : unmodifiedLocations) {
            analyzeLine(location.path(), location.lineNumber());
        }
        for (String identifier : Iterables.limit(identifiers, MAX_IDENTIFIER_COUNT)) {
            scoreEditors(identifier);
        }
    }

    /**
     * Collects the identifiers of a line. Returns the index of the change that last wrote it, or -1 if that is unknown or
     * the mainline has the line.
     */
    private int analyzeLine(String path, int lineNumber) throws GitException {
        if (lineNumber == 0 || path.indexOf('\0') >= 0 || ++blameCount > MAX_BLAME_COUNT) {
            return -1;
        }
        GitResult blame = git.runUnchecked(
                "",
                List.of(
                        "blame",
                        "--porcelain",
                        "--no-textconv",
                        "-L" + lineNumber + "," + lineNumber,
                        getRange(),
                        "--",
                        path));
        if (blame.exitStatus() != 0) {
            return -1;
        }
        IDENTIFIER
                .matcher(blame.output().substring(blame.output().indexOf("\n\t") + 1))
                .results()
                .limit(MAX_IDENTIFIER_COUNT)
                .forEach(match -> identifiers.add(match.group()));
        return commits.indexOf(blame.getFirstLine().split(" ", 2)[0]);
    }

    /** Scores the changes that added or removed a line with {@code identifier}, except the writers of named lines. */
    private void scoreEditors(String identifier) throws GitException {
        String pattern = "(^|[^[:alnum:]_])" + identifier + "([^[:alnum:]_]|$)";
        List<Integer> indexes = git.runCommand("log", "--no-textconv", "--format=%H", "-G" + pattern, getRange(), "--")
                .output()
                .lines()
                .map(commits::indexOf)
                .filter(index -> index >= 0 && scoresByIndex.getOrDefault(index, 0.0) < LINE_SCORE)
                .toList();
        if (indexes.size() <= MAX_IDENTIFIER_EDITOR_COUNT) {
            indexes.forEach(index -> scoresByIndex.merge(index, IDENTIFIER_SCORE / indexes.size(), Double::sum));
        }
    }

    private String getRange() {
        return mainlineCommit + ".." + commits.get(commits.size() - 1);
    }
}
