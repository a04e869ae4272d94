package io.mergeq.simulator.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import io.mergeq.api.JsonErrors;
import io.mergeq.config.ConfigException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;

/** Reads a UTF-8 JSON Lines file, which is gzip-compressed if its name ends in {@code .gz}. Blank lines are skipped. */
public final class JsonLinesReader {
    /** Consumes one line, and throws an {@link IllegalArgumentException} if its content is invalid. */
    public interface LineHandler {
        void handleLine(String line) throws JsonProcessingException;
    }

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private JsonLinesReader() {}

    /** Passes each line to {@code handler}. Any error becomes a {@link ConfigException} with the file and line. */
    public static void readLines(Path file, LineHandler handler) {
        readLines(file, Integer.MAX_VALUE, handler);
    }

    /** Like {@link #readLines(Path, LineHandler)}, but stops after {@code limit} lines that are not blank. */
    public static void readLines(Path file, int limit, LineHandler handler) {
        int handledCount = 0;
        int lineNumber = 1;
        try (InputStream input = Files.newInputStream(file);
                BufferedReader reader = new BufferedReader(new InputStreamReader(
                        isCompressed(file) ? new GZIPInputStream(input) : input,
                        StandardCharsets.UTF_8.newDecoder()))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
                String content = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
                if (!content.isBlank()) {
                    handler.handleLine(requireObject(content));
                    if (++handledCount == limit) {
                        return;
                    }
                }
            }
        } catch (JsonProcessingException exception) {
            throw new ConfigException(file + ":" + lineNumber + ": " + describeError(exception), exception);
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(file + ":" + lineNumber + ": " + exception.getMessage(), exception);
        } catch (CharacterCodingException exception) {
            throw new ConfigException(file + ": must be UTF-8 text, or gzip data in a file named *.gz", exception);
        } catch (NoSuchFileException exception) {
            throw new ConfigException(file + ": no such file", exception);
        } catch (IOException exception) {
            throw new ConfigException(file + ": cannot be read: " + exception.getMessage(), exception);
        }
    }

    static boolean isCompressed(Path file) {
        return file.toString().endsWith(".gz");
    }

    private static String requireObject(String line) {
        String content = line.strip();
        if (!content.startsWith("{") || !content.endsWith("}")) {
            throw new IllegalArgumentException("each line must be one complete JSON object");
        }
        return content;
    }

    private static String describeError(JsonProcessingException exception) {
        if (!(exception instanceof JsonMappingException mapping)) {
            return "invalid JSON: " + JsonErrors.describeSyntaxError(exception);
        }
        String field = JsonErrors.formatPath(mapping);
        if (exception.getCause() instanceof IllegalArgumentException cause) {
            return (field.isEmpty() ? "" : field + ".") + cause.getMessage();
        } else if (exception instanceof MismatchedInputException mismatch) {
            return field.isEmpty()
                    ? "each line must hold only one JSON object"
                    : field + " must be " + JsonErrors.describeType(mismatch.getTargetType());
        }
        return "invalid JSON in " + field + ": " + JsonErrors.describeSyntaxError(exception);
    }
}
