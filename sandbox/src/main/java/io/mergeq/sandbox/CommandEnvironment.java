package io.mergeq.sandbox;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The environment of a command. It inherits only listed variables, because any other may hold a credential. */
final class CommandEnvironment {
    private static final Pattern INHERITED_NAME =
            Pattern.compile("PATH|HOME|USER|LOGNAME|SHELL|TMPDIR|TZ|LANG|LC_[A-Z]+|JAVA_HOME");

    private CommandEnvironment() {}

    /** Combines three sources of variables, of which the later ones take precedence. */
    static Map<String, String> createVariables(
            Map<String, String> nodeVariables, Map<String, String> sandboxVariables, List<String> configuredVariables) {
        Map<String, String> variables = new HashMap<>(nodeVariables);
        variables.keySet().removeIf(name -> !INHERITED_NAME.matcher(name).matches());
        variables.putAll(sandboxVariables);
        for (String variable : configuredVariables) {
            String[] parts = variable.split("=", 2);
            String value = parts.length == 2 ? parts[1] : nodeVariables.get(variable);
            if (value != null) {
                variables.put(parts[0], value);
            }
        }
        return Map.copyOf(variables);
    }
}
