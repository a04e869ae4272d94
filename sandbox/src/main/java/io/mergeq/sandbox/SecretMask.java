package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Replaces the values of the configured variables in a command's output with {@code $NAME}. Each line of a value is
 * replaced on its own. It works on bytes, which it holds as ISO 8859-1 strings, so other output stays as it is.
 */
public final class SecretMask {
    /** A shorter value, such as {@code 8} or {@code false}, is no credential and occurs in unrelated output. */
    private static final int MIN_SECRET_LENGTH = 6;

    private static final int BUFFER_BYTES = 64 << 10;

    private final Map<String, String> namesBySecret = new HashMap<>();
    private final Pattern secrets;

    /** Takes the elements of {@code SandboxConfig.variables}, and the command's environment, which has their values. */
    public SecretMask(List<String> configuredVariables, Map<String, String> environment) {
        for (String variable : configuredVariables) {
            String name = variable.split("=", 2)[0];
            environment
                    .getOrDefault(name, "")
                    .lines()
                    .map(line -> toByteString(line.strip()))
                    .filter(line -> line.length() >= MIN_SECRET_LENGTH)
                    .forEach(line -> namesBySecret.put(line, name));
        }
        secrets = Pattern.compile(namesBySecret.keySet().stream()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .map(Pattern::quote)
                .collect(Collectors.joining("|")));
    }

    public String maskText(String text) {
        return namesBySecret.isEmpty() ? text : new String(maskBytes(toByteString(text)), UTF_8);
    }

    /** Reverses {@link #maskText} for values of one line. Only a command that has the variables may get the result. */
    public String unmaskText(String text) {
        // The name of one variable may start with that of another.
        List<Map.Entry<String, String>> entries = new ArrayList<>(namesBySecret.entrySet());
        entries.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
        String bytes = toByteString(text);
        for (Map.Entry<String, String> entry : entries) {
            bytes = bytes.replace("$" + entry.getValue(), entry.getKey());
        }
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }

    /** Copies {@code input} to its end. It delays only bytes that may be the start of a secret. */
    public void copyMasked(InputStream input, OutputStream output) throws IOException {
        if (namesBySecret.isEmpty()) {
            input.transferTo(output);
            return;
        }
        byte[] buffer = new byte[BUFFER_BYTES];
        String pending = "";
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
            String bytes = pending + new String(buffer, 0, count, ISO_8859_1);
            int end = findDecidedLength(bytes);
            output.write(maskBytes(bytes.substring(0, end)));
            pending = bytes.substring(end);
        }
        output.write(maskBytes(pending));
    }

    /** Masks the end of an output. If it is {@code truncated}, it may start with the end of a secret, which is dropped. */
    String maskTail(byte[] tail, boolean truncated) {
        String bytes = new String(tail, ISO_8859_1);
        int start = truncated ? Math.min(bytes.length(), getMaxSecretBytes()) : 0;
        while (start > 0 && !endsSecret(bytes.substring(0, start))) {
            start--;
        }
        return maskText(new String(tail, start, tail.length - start, UTF_8));
    }

    int getMaxSecretBytes() {
        return namesBySecret.keySet().stream().mapToInt(String::length).max().orElse(0);
    }

    /** Returns the length of a prefix of {@code bytes} whose masking no further input can change. */
    private int findDecidedLength(String bytes) {
        int end = Math.max(0, bytes.length() - getMaxSecretBytes());
        while (end < bytes.length() && !startsSecret(bytes.substring(end))) {
            end++;
        }
        for (Matcher match = secrets.matcher(bytes); match.find() && match.start() < end; ) {
            if (match.end() > end) {
                return match.start();
            }
        }
        return end;
    }

    private boolean startsSecret(String bytes) {
        return namesBySecret.keySet().stream().anyMatch(secret -> secret.startsWith(bytes));
    }

    private boolean endsSecret(String bytes) {
        return namesBySecret.keySet().stream().anyMatch(secret -> secret.endsWith(bytes));
    }

    private byte[] maskBytes(String bytes) {
        return secrets.matcher(bytes)
                .replaceAll(match -> "\\$" + namesBySecret.get(match.group()))
                .getBytes(ISO_8859_1);
    }

    private static String toByteString(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }
}
