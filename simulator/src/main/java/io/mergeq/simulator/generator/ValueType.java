package io.mergeq.simulator.generator;

import io.mergeq.api.simulation.FieldChecks;
import java.math.BigDecimal;
import java.util.Locale;

/** The legal values of a {@link LoadParameter}. A boolean is stored as 0 or 1. */
record ValueType(Kind kind, double minimum, double maximum) {
    enum Kind {
        NUMBER,
        INTEGER,
        BOOLEAN
    }

    static final ValueType FRACTION = ofNumber(0, 1);
    static final ValueType BOOLEAN = new ValueType(Kind.BOOLEAN, 0, 1);
    static final ValueType SECONDS = ofNumber(0, 7 * 24 * 3600);
    static final ValueType POSITIVE_SECONDS = ofNumber(1, SECONDS.maximum);

    static ValueType ofNumber(double minimum, double maximum) {
        return new ValueType(Kind.NUMBER, minimum, maximum);
    }

    static ValueType ofInteger(int minimum, int maximum) {
        return new ValueType(Kind.INTEGER, minimum, maximum);
    }

    double parseValue(String text) {
        if (kind == Kind.BOOLEAN) {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "true" -> 1;
                case "false" -> 0;
                default -> throw new IllegalArgumentException("value must be true or false, got " + text);
            };
        }
        try {
            return checkValue(new BigDecimal(text).doubleValue());
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException("value must be a number, got " + text, exception);
        }
    }

    double checkValue(double value) {
        FieldChecks.requireRange("value", value, minimum, maximum);
        if (kind != Kind.NUMBER && value != Math.rint(value)) {
            throw new IllegalArgumentException("value must be an integer, got " + value);
        }
        return value;
    }

    String formatValue(double value) {
        return kind == Kind.BOOLEAN ? String.valueOf(value != 0) : FieldChecks.formatNumber(value);
    }
}
