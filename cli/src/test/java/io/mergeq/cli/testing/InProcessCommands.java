package io.mergeq.cli.testing;

import io.mergeq.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** Runs commands that start no node in the test's own JVM. */
public final class InProcessCommands {
    private InProcessCommands() {}

    public static CommandResult runCommand(Object... values) {
        String[] arguments = Arrays.stream(values).map(String::valueOf).toArray(String[]::new);
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitStatus = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new CommandResult(exitStatus, output.toString(), errors.toString());
    }
}
