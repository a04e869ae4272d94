package io.mergeq.git;

/** Forwards to {@link io.mergeq.config.shell.ShellScript}. */
public final class ShellScript {
    private ShellScript() {}

    public static String createScript(String command) {
        return io.mergeq.config.shell.ShellScript.createScript(command);
    }
}
