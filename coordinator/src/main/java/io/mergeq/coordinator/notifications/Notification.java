package io.mergeq.coordinator.notifications;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiJson;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds the flat JSON body of one notification. Slack displays {@code text}, and other receivers read the further fields. */
final class Notification {
    /** An escape has up to five characters, so the text stays below the 4,000 characters at which Slack splits a message. */
    private static final int MAX_SUMMARY_LENGTH = 700;

    private static final int MAX_FIELD_LENGTH = 2_000;
    private static final Pattern LINE_BREAKS_AND_CONTROLS =
            Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]+");

    private final String id;
    private final long timeMs;
    private final ObjectNode fields = ApiJson.MAPPER.createObjectNode();

    /** {@code summary} may hold users' text. {@code url} is the page that has the details. */
    Notification(String id, String event, long timeMs, String summary, String url) {
        this.id = id;
        this.timeMs = timeMs;
        String line = truncateText(LINE_BREAKS_AND_CONTROLS.matcher(summary).replaceAll(" "), MAX_SUMMARY_LENGTH);
        fields.put("id", id)
                .put("event", event)
                .put("time_ms", timeMs)
                .put("text", escapeForSlack(line + "\n" + url))
                .put("mrkdwn", false)
                .put("unfurl_links", false)
                .put("unfurl_media", false)
                .put("url", url);
    }

    /** Adds {@code value} without Slack's escapes, unless it is null. */
    Notification putField(String name, @Nullable String value) {
        if (value != null) {
            fields.put(name, truncateText(value, MAX_FIELD_LENGTH));
        }
        return this;
    }

    String getId() {
        return id;
    }

    long getTimeMs() {
        return timeMs;
    }

    String formatBody() {
        return ApiJson.formatJson(fields);
    }

    /** Never splits a surrogate pair. */
    static String truncateText(String text, int maxLength) {
        if (text.length() <= maxLength) {
            return text;
        }
        int endIndex = Character.isLowSurrogate(text.charAt(maxLength - 1)) ? maxLength - 2 : maxLength - 1;
        return text.substring(0, endIndex) + "…";
    }

    /** Slack decodes only these three entities, so an HTML escaper would corrupt quotation marks. */
    private static String escapeForSlack(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
}
