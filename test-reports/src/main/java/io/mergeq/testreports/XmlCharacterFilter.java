package io.mergeq.testreports;

import java.io.IOException;
import java.io.Reader;

/**
 * Makes the control characters that test runners copy into their reports acceptable to an XML parser. Each one that XML
 * forbids becomes DEL, which XML allows. A reference to NUL becomes a reference to U+0001.
 */
final class XmlCharacterFilter extends Reader {
    private static final char DELETE = 0x7f;
    private static final char MIN_NONCHARACTER = 0xfffe;

    /** How much of a decimal or hexadecimal reference to NUL the preceding characters match. */
    private enum ReferenceState {
        NONE,
        AMPERSAND,
        PREFIX,
        ZEROS
    }

    private final Reader source;
    private final Quota quota;
    private ReferenceState state = ReferenceState.NONE;
    private final char[] input = new char[4096];
    private int inputIndex;
    private int inputLength;

    /** @param quota is charged for each character that is returned */
    XmlCharacterFilter(Reader source, Quota quota) {
        this.source = source;
        this.quota = quota;
    }

    @Override
    public int read(char[] output, int offset, int maxLength) throws IOException {
        if (inputIndex == inputLength) {
            inputIndex = 0;
            inputLength = Math.max(0, source.read(input));
            if (inputLength == 0) {
                return -1;
            }
        }
        int length = 0;
        while (length < maxLength && inputIndex < inputLength) {
            char character = state == ReferenceState.ZEROS && input[inputIndex] == ';' ? '1' : input[inputIndex++];
            state = getNextState(character);
            output[offset + length++] = isForbidden(character) ? DELETE : character;
        }
        quota.consumeAmount(length);
        return length;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private ReferenceState getNextState(char character) {
        return switch (character) {
            case '&' -> ReferenceState.AMPERSAND;
            case '#' -> state == ReferenceState.AMPERSAND ? ReferenceState.PREFIX : ReferenceState.NONE;
            case 'x' -> state == ReferenceState.PREFIX ? ReferenceState.PREFIX : ReferenceState.NONE;
            case '0' ->
                state == ReferenceState.PREFIX || state == ReferenceState.ZEROS
                        ? ReferenceState.ZEROS
                        : ReferenceState.NONE;
            default -> ReferenceState.NONE;
        };
    }

    private static boolean isForbidden(char character) {
        return character < ' '
                ? character != '\t' && character != '\n' && character != '\r'
                : character >= MIN_NONCHARACTER;
    }
}
