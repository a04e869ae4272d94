package io.mergeq.verification.log;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Ends a check at its first violation. */
final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private ViolationException(String message) {
        super(message, null, false, false);
    }

    /** Throws unless {@code condition} holds. The message is formatted only then. */
    @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency of this module.
    static void requireTrue(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new ViolationException(String.format(Locale.ROOT, format, arguments));
        }
    }
}
