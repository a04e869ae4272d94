package io.mergeq.api.simulation;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Checks of input values. Each throws an {@link IllegalArgumentException} that starts with the field's name. */
public final class FieldChecks {
    /** The largest time or duration in seconds, about 30 years. It keeps millisecond arithmetic from overflowing. */
    public static final double MAX_SECONDS = 1e9;

    private FieldChecks() {}

    public static <T> T requirePresent(String field, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException(field + " is required");
        }
        return value;
    }

    public static void requireText(String field, @Nullable String value) {
        if (requirePresent(field, value).isBlank()) {
            throw new IllegalArgumentException(field + " must not be blank");
        }
    }

    public static void requireRange(String field, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s must be between %s and %s, got %s"
                    .formatted(field, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
        }
    }

    public static void requireFraction(String field, double value) {
        requireRange(field, value, 0, 1);
    }

    public static void requireSeconds(String field, double value) {
        requireRange(field, value, 0, MAX_SECONDS);
    }

    /** Formats {@code value} without an exponent or trailing zeros. */
    public static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : String.valueOf(value);
    }
}
