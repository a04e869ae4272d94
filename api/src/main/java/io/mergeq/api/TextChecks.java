package io.mergeq.api;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks of the text in a request. Each throws an {@link ApiException} that names {@code field}. */
public final class TextChecks {
    private TextChecks() {}

    /** Checks that {@code id} survives percent-encoding as one URL path segment, and is printable. */
    public static void checkId(String field, String id) {
        checkLine(field, id, ApiLimits.MAX_ID_LENGTH);
        if (id.equals(".") || id.equals("..")) {
            throw ApiException.forField(field, "must not be '.' or '..'");
        }
    }

    /** Checks that {@code text} has no control character, in addition to {@link #checkName}. */
    public static void checkLine(String field, String text, int maxLength) {
        checkName(field, text, maxLength);
        if (text.chars().anyMatch(Character::isISOControl)) {
            throw ApiException.forField(field, "must not contain control characters");
        }
    }

    /** Returns a copy of the ids of one batch. */
    public static List<String> checkIds(String field, @Nullable List<String> ids) {
        if (ids == null || ids.isEmpty() || ids.size() > ApiLimits.MAX_BATCH_SIZE) {
            throw ApiException.forField(field, "must have from 1 to " + ApiLimits.MAX_BATCH_SIZE + " elements");
        }
        for (int index = 0; index < ids.size(); index++) {
            checkId(field + "[" + index + "]", ids.get(index));
        }
        return List.copyOf(ids);
    }

    /** Checks that {@code name} is present and not blank, in addition to {@link #checkText}. */
    public static void checkName(String field, @Nullable String name, int maxLength) {
        if (name == null || name.isBlank()) {
            throw ApiException.forField(field, name == null ? "is required" : "must not be blank");
        }
        checkText(field, name, maxLength);
    }

    /** Checks the length of {@code text}, and that UTF-8 storage preserves it. */
    public static void checkText(String field, String text, int maxLength) {
        if (text.length() > maxLength) {
            throw ApiException.forField(field, "must have at most " + maxLength + " characters, got " + text.length());
        }
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw ApiException.forField(field, "must not contain an unpaired surrogate");
        }
    }
}
