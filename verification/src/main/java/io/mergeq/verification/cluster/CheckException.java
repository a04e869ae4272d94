package io.mergeq.verification.cluster;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Ends a check that found a violation or lacks records. */
final class CheckException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final CheckResult.Status status;

    private CheckException(CheckResult.Status status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    @FormatMethod
    static void requireTrue(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new CheckException(CheckResult.Status.VIOLATED, String.format(Locale.ROOT, format, arguments));
        }
    }

    static void requireRecords(boolean arePresent, String reason) {
        if (!arePresent) {
            throw new CheckException(CheckResult.Status.UNCHECKED, reason);
        }
    }
}
