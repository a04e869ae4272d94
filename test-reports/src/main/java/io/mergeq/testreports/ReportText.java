package io.mergeq.testreports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Converts the text of a report to bounded names and messages without control characters. */
final class ReportText {
    /** The part of a message that is examined. It exceeds the retained length, because color sequences are removed. */
    private static final int MAX_RAW_MESSAGE_LENGTH = 4 * TestResult.MAX_MESSAGE_LENGTH;

    /** The part of a text in which secrets are masked. It holds every secret that starts in the examined part, as Linux limits a variable to 128 KiB. */
    static final int MAX_MASKED_LENGTH = MAX_RAW_MESSAGE_LENGTH + (128 << 10);

    private static final String ELLIPSIS = "...";
    private static final int HASH_LENGTH = 16;
    private static final CharMatcher NAME_CONTROL_CHARACTER =
            CharMatcher.javaIsoControl().or(CharMatcher.anyOf("\u2028\u2029"));

    /** Includes color sequences, whose ESC {@link XmlCharacterFilter} may have replaced by DEL. */
    private static final Pattern MESSAGE_CONTROL_SEQUENCE =
            Pattern.compile("[\\e\\x7f]\\[[0-9;]*m|[\\p{Cc}&&[^\\n\\t]]");

    private ReportText() {}

    /**
     * This precedes {@link #toName} and {@link #toMessage}, whose truncation could leave a part of a secret. It also replaces unpaired
     * surrogates, which some encodings can hold.
     */
    static String maskText(String text, UnaryOperator<String> mask) {
        return mask.apply(new String(truncateText(text, MAX_MASKED_LENGTH).getBytes(UTF_8), UTF_8));
    }

    static String toName(String text) {
        String name = NAME_CONTROL_CHARACTER.replaceFrom(text, ' ').strip();
        if (name.length() <= TestResult.MAX_NAME_LENGTH) {
            return name;
        }
        String hash = Hashing.sha256().hashString(name, UTF_8).toString().substring(0, HASH_LENGTH);
        return truncateText(name, TestResult.MAX_NAME_LENGTH - HASH_LENGTH) + hash;
    }

    static String toMessage(String text) {
        String message = MESSAGE_CONTROL_SEQUENCE
                .matcher(truncateText(text, MAX_RAW_MESSAGE_LENGTH))
                .replaceAll("")
                .strip();
        return truncateText(message, TestResult.MAX_MESSAGE_LENGTH);
    }

    static String truncateText(String text, int maxLength) {
        if (text.length() <= maxLength) {
            return text;
        }
        int endIndex = maxLength - ELLIPSIS.length();
        return text.substring(0, Character.isLowSurrogate(text.charAt(endIndex)) ? endIndex - 1 : endIndex) + ELLIPSIS;
    }
}
