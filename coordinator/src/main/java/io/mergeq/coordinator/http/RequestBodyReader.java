package io.mergeq.coordinator.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.javalin.http.Context;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.JsonErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/** Parses request bodies strictly: an unknown, repeated or mistyped field is an error that names it. */
final class RequestBodyReader {
    private static final ObjectMapper MAPPER = ApiJson.createBuilder(JsonFactory.builder()
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfig(
                    LogicalType.Textual,
                    text -> text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .build();

    private static final int MAX_SMALL_BODY_BYTES = 256 << 10;
    private static final int MAX_LARGE_BODY_BYTES_IN_FLIGHT = 64 << 20;
    private static final int MAX_SMALL_TOKEN_COUNT = 1_000;
    /** A parsed token takes up to 128 bytes, so parsed documents use an eighth of the heap. */
    private static final int MAX_TOKENS_IN_FLIGHT =
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 1024);

    private static final String PERMIT_ATTRIBUTE = "mergeq.largeBodyPermit";
    private static final String TOKEN_PERMITS_ATTRIBUTE = "mergeq.tokenPermits";

    private final int maxBodyBytes;
    private final JsonSizeCheck sizeCheck;
    private final Semaphore largeBodyPermits = new Semaphore(MAX_LARGE_BODY_BYTES_IN_FLIGHT);
    private final Semaphore tokenPermits = new Semaphore(MAX_TOKENS_IN_FLIGHT);

    RequestBodyReader(int maxBodyBytes, int maxTargetCount) {
        this.maxBodyBytes = maxBodyBytes;
        this.sizeCheck = new JsonSizeCheck(maxTargetCount);
    }

    <T> T readBody(Context context, Class<T> type) {
        return readBody(context, type, "");
    }

    byte[] readRawBody(Context context) {
        try {
            return readBytes(context);
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    void requireNoFields(Context context) {
        readBody(context, NoFields.class, "{}");
    }

    private record NoFields() {}

    private <T> T readBody(Context context, Class<T> type, String defaultBody) {
        try {
            byte[] sentBody = readBytes(context);
            byte[] body = sentBody.length > 0 ? sentBody : defaultBody.getBytes(StandardCharsets.UTF_8);
            acquireTokenPermits(context, sizeCheck.checkDocument(body));
            JsonNode document = MAPPER.readTree(body);
            if (!document.isObject()) {
                throw createDocumentError();
            }
            return convertDocument(document, type);
        } catch (JsonMappingException e) {
            throw convertMappingError(e);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "invalid JSON" + position + ": " + JsonErrors.describeSyntaxError(e));
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    /** Must be called when the request of {@code context} no longer uses its body. */
    void releaseBody(Context context) {
        if (context.attribute(PERMIT_ATTRIBUTE) != null) {
            largeBodyPermits.release(maxBodyBytes);
        }
        tokenPermits.release(Objects.requireNonNullElse(context.<Integer>attribute(TOKEN_PERMITS_ATTRIBUTE), 0));
    }

    private static <T> T convertDocument(JsonNode document, Class<T> type) throws JsonProcessingException {
        try {
            return MAPPER.treeToValue(document, type);
        } catch (ValueInstantiationException e) {
            // Jackson calls a constructor before it reports unknown fields, so a misspelled field would appear missing.
            checkFieldNames(document, e);
            throw e;
        }
    }

    private static void checkFieldNames(JsonNode document, ValueInstantiationException error) {
        JsonNode object = document;
        for (JsonMappingException.Reference step : error.getPath()) {
            object = step.getFieldName() == null ? object.path(step.getIndex()) : object.path(step.getFieldName());
        }
        List<String> knownNames =
                MAPPER.getDeserializationConfig().introspect(error.getType()).findProperties().stream()
                        .map(BeanPropertyDefinition::getName)
                        .toList();
        String path = JsonErrors.formatPath(error);
        object.fieldNames().forEachRemaining(name -> {
            if (!knownNames.contains(name)) {
                throw createUnknownFieldError(path.isEmpty() ? name : path + "." + name);
            }
        });
    }

    private byte[] readBytes(Context context) throws IOException {
        if (context.req().getContentLengthLong() <= maxBodyBytes) {
            InputStream input = context.req().getInputStream();
            byte[] body = input.readNBytes(Math.min(maxBodyBytes, MAX_SMALL_BODY_BYTES + 1));
            if (body.length > MAX_SMALL_BODY_BYTES) {
                acquireLargeBodyPermit(context);
                body = Bytes.concat(body, input.readNBytes(maxBodyBytes - body.length));
            }
            if (input.read() < 0) {
                return body;
            }
        }
        throw new ApiException(
                ErrorCode.REQUEST_TOO_LARGE, "the request body must have at most " + maxBodyBytes + " bytes");
    }

    private void acquireLargeBodyPermit(Context context) {
        if (!largeBodyPermits.tryAcquire(maxBodyBytes)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the coordinator is at its limit of " + MAX_LARGE_BODY_BYTES_IN_FLIGHT / maxBodyBytes
                            + " requests in flight with more than " + MAX_SMALL_BODY_BYTES + " bytes");
        }
        context.attribute(PERMIT_ATTRIBUTE, true);
    }

    private void acquireTokenPermits(Context context, int tokenCount) {
        if (tokenCount <= MAX_SMALL_TOKEN_COUNT) {
            return;
        }
        // The largest documents are admitted one at a time, and leave permits for others.
        int permitCount = Math.min(tokenCount, MAX_TOKENS_IN_FLIGHT / 4 * 3);
        if (!tokenPermits.tryAcquire(permitCount)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the coordinator is at its limit of " + MAX_TOKENS_IN_FLIGHT + " JSON tokens in flight");
        }
        context.attribute(TOKEN_PERMITS_ATTRIBUTE, permitCount);
    }

    private static ApiException convertMappingError(JsonMappingException error) {
        String path = JsonErrors.formatPath(error);
        if (error.getCause() instanceof ApiException cause) {
            // An element of a batch names its fields relative to itself.
            int elementPathLength = path.indexOf(']') + 1;
            return elementPathLength == 0 ? cause : cause.withFieldPrefix(path.substring(0, elementPathLength) + ".");
        } else if (path.isEmpty()) {
            return createDocumentError();
        } else if (error instanceof UnrecognizedPropertyException) {
            return createUnknownFieldError(path);
        } else if (error instanceof MismatchedInputException mismatch) {
            return ApiException.forField(path, "must be " + JsonErrors.describeType(mismatch.getTargetType()));
        } else if (error.getCause() instanceof IllegalArgumentException cause) {
            return convertFieldError(path + ".", cause);
        }
        return ApiException.forField(
                path, error.getCause() instanceof InputCoercionException ? "is out of range" : "is invalid");
    }

    /** Converts an exception whose message starts with a field's path relative to {@code pathPrefix}. */
    static ApiException convertFieldError(String pathPrefix, IllegalArgumentException error) {
        String message = pathPrefix + error.getMessage();
        return new ApiException(new ApiError(ErrorCode.INVALID_REQUEST, message, message.split(" ", 2)[0], null));
    }

    private static ApiException createUnknownFieldError(String path) {
        return ApiException.forField(path, "is not a known field");
    }

    private static ApiException createReadError(IOException error) {
        return new ApiException(ErrorCode.INVALID_REQUEST, "cannot read the request body: " + error.getMessage());
    }

    private static ApiException createDocumentError() {
        return new ApiException(ErrorCode.INVALID_REQUEST, "the request body must be one JSON object");
    }
}
