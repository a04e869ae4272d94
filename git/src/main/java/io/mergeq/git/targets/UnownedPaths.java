package io.mergeq.git.targets;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes and reads the stored reason of a change that affects all targets because of paths that no target has. */
public final class UnownedPaths {
    private static final int MAX_PATH_COUNT = 5;
    private static final String SEPARATOR = "' or '";
    private static final Pattern REASON = Pattern.compile("no target in .*? has the path '(.*)'", Pattern.DOTALL);

    private UnownedPaths() {}

    /** Returns the paths that {@code reason} names, which is none for any other kind of reason. */
    public static List<String> parseReason(String reason) {
        Matcher matcher = REASON.matcher(reason);
        return matcher.matches() ? Splitter.on(SEPARATOR).splitToList(matcher.group(1)) : List.of();
    }

    /** Names the first of {@code paths}, or returns empty if there is none. */
    static Optional<String> formatReason(String sourceName, Stream<String> paths) {
        return paths.limit(MAX_PATH_COUNT)
                .reduce((first, second) -> first + SEPARATOR + second)
                .map(list -> "no target in " + sourceName + " has the path '" + list + "'");
    }
}
