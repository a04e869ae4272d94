package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in the list of changes, which holds the pending changes and then the final ones.
 *
 * @param position the smallest rank to list among pending changes, or the history's cursor; null for the start
 */
record ChangeCursor(boolean inHistory, @Nullable Long position) {
    static final ChangeCursor HISTORY_START = new ChangeCursor(true, null);

    private static final Pattern FORMAT = Pattern.compile("([ph])([0-9]{1,18})?");

    static ChangeCursor parse(@Nullable String text) {
        Matcher matcher = FORMAT.matcher(Objects.requireNonNullElse(text, "p"));
        if (!matcher.matches()) {
            throw ApiException.forField("cursor", "must be the next_cursor of an earlier page, got '" + text + "'");
        }
        String position = matcher.group(2);
        return new ChangeCursor("h".equals(matcher.group(1)), position == null ? null : Long.valueOf(position));
    }

    @Override
    public String toString() {
        return (inHistory ? "h" : "p") + Objects.toString(position, "");
    }
}
