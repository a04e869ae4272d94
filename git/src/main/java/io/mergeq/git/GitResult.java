package io.mergeq.git;

import java.util.List;

/**
 * The output of a git command that ran to its end.
 *
 * @param output standard output, decoded as UTF-8; an invalid byte is decoded as ISO 8859-1
 * @param errorOutput standard error, without credentials
 */
public record GitResult(String subcommand, int exitStatus, String output, String errorOutput) {
    /** Returns this result, or throws if {@code exitStatus} is not 0. */
    public GitResult requireSuccess() throws GitException {
        if (exitStatus != 0) {
            throw toException();
        }
        return this;
    }

    public GitException toException() {
        return new GitException("git " + subcommand + " exited with status " + exitStatus + ": " + errorOutput.strip());
    }

    /** Returns the first line of {@code output}, or an empty string. */
    public String getFirstLine() {
        return output.lines().findFirst().orElse("");
    }

    /** Returns the NUL-terminated fields of {@code output}, as {@code -z} prints them. */
    public List<String> splitFields() {
        List<String> fields = List.of(output.split("\0", -1));
        return fields.subList(0, fields.size() - 1);
    }
}
