package io.mergeq.git.targets;

import java.io.File;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The files that the text of a target command may run. They are inputs of its graph, whether or not it names them. */
final class CommandProgram {
    private static final Pattern ABSOLUTE_PATH = Pattern.compile("(?<![^\\s=:;&|(<])/[^\\s:;&|)>]*");
    private static final Pattern NAME = Pattern.compile("[^\\s/=:;,&|()<>`{}$]+");

    private final String relativeText;
    private final Set<String> relativeNames;
    private final List<File> externalFiles;

    CommandProgram(String command) {
        String unquoted = command.replaceAll("['\"\\\\]", "");
        relativeText = ABSOLUTE_PATH.matcher(unquoted).replaceAll(" ");
        relativeNames =
                NAME.matcher(relativeText).results().map(MatchResult::group).collect(Collectors.toSet());
        externalFiles = ABSOLUTE_PATH
                .matcher(unquoted)
                .results()
                .map(path -> new File(path.group()))
                .toList();
    }

    /** A script can load the files beside it, so this holds for the whole top-level directory of each path in the command. */
    boolean mayIncludePath(String path) {
        String name = path.split("/", 2)[0];
        return NAME.matcher(name).matches() ? relativeNames.contains(name) : relativeText.contains(name);
    }

    /** Returns a value that changes when a program outside the repository is replaced. */
    List<Long> readVersion() {
        return externalFiles.stream()
                .map(file -> file.isFile() && isProgram(file) ? file.lastModified() : 0)
                .toList();
    }

    /** Any other file may be one that the command writes. */
    private static boolean isProgram(File file) {
        return file.canExecute() || file.getName().matches(".*\\.(sh|py|js|rb|pl|jar)");
    }
}
