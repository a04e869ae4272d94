package io.mergeq.coordinator.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.Limits;
import java.io.IOException;
import java.util.Objects;

/** Enforces the limits on the size of a JSON request while it reads the tokens, in constant memory. */
record JsonSizeCheck(int maxTargetCount) {
    /** Bounds the buffer for one string. It exceeds the limit of every field. */
    private static final int MAX_STRING_LENGTH = 100_000;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(ApiLimits.MAX_JSON_DEPTH)
                    .maxStringLength(MAX_STRING_LENGTH)
                    .build())
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    /** Returns the number of tokens in {@code body}, or throws at the first token that exceeds a limit. */
    int checkDocument(byte[] body) throws IOException {
        int tokenCount = 0;
        try (JsonParser parser = FACTORY.createParser(body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                tokenCount++;
                checkContainer(parser.getParsingContext());
                try {
                    parser.finishToken();
                } catch (StreamConstraintsException e) {
                    throw createError(
                            parser.getParsingContext(),
                            "is too long: it has more than " + MAX_STRING_LENGTH + " characters");
                }
                if (token == JsonToken.VALUE_STRING) {
                    checkString(parser);
                }
            }
        }
        return tokenCount;
    }

    private static void checkString(JsonParser parser) throws IOException {
        JsonStreamContext context = parser.getParsingContext();
        int maxLength =
                switch (Objects.toString((context.inArray() ? context.getParent() : context).getCurrentName(), "")) {
                    case "id", "parent" -> ApiLimits.MAX_ID_LENGTH;
                    case "author" -> ApiLimits.MAX_AUTHOR_LENGTH;
                    case "title" -> ApiLimits.MAX_TITLE_LENGTH;
                    case "targets" -> ApiLimits.MAX_TARGET_LENGTH;
                    default -> MAX_STRING_LENGTH;
                };
        if (parser.getTextLength() > maxLength) {
            throw createError(context, "must have at most " + maxLength + " characters, got " + parser.getTextLength());
        }
    }

    private void checkContainer(JsonStreamContext container) {
        if (container.inRoot()) {
            return;
        }
        int maxCount = switch (Objects.toString(container.getParent().getCurrentName(), "")) {
            case "targets" -> maxTargetCount;
            case "changes" -> ApiLimits.MAX_BATCH_SIZE;
            case "defects" -> ApiLimits.MAX_DEFECT_COUNT;
            default -> Math.max(maxTargetCount, Limits.DEFAULT.maxTargetsPerChange());
        };
        if (container.getEntryCount() > maxCount) {
            throw createError(container.getParent(), "must have at most " + maxCount + " elements");
        }
    }

    private static ApiException createError(JsonStreamContext context, String problem) {
        return context.inRoot()
                ? new ApiException(ErrorCode.INVALID_REQUEST, "the JSON document " + problem)
                : ApiException.forField(formatPath(context).replaceFirst("^\\.", ""), problem);
    }

    private static String formatPath(JsonStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        return formatPath(context.getParent())
                + (context.inArray() ? "[" + context.getCurrentIndex() + "]" : "." + context.getCurrentName());
    }
}
