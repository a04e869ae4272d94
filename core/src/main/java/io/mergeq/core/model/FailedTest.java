package io.mergeq.core.model;

/**
 * One failure in a run's test reports. Submitted code writes those, so it is evidence, and never decides a result.
 *
 * @param target empty if the report names none
 * @param name empty if the target failed outside its tests, as on a compilation error
 * @param message the start of the failure's message, or empty.
 */
public record FailedTest(String target, String name, String message) {
    public static final int MAX_NAME_LENGTH = 500;
    public static final int MAX_MESSAGE_LENGTH = 300;

    /** A longer target is replaced by the empty string, because its prefix could be the name of another target. */
    public static final int MAX_TARGET_LENGTH = 1_000;

    public FailedTest {
        target = target.length() > MAX_TARGET_LENGTH ? "" : target;
        name = truncateText(name, MAX_NAME_LENGTH);
        message = truncateText(message, MAX_MESSAGE_LENGTH);
    }

    /** Returns whether both have the same target and name. */
    public boolean isSameTest(FailedTest other) {
        return target.equals(other.target) && name.equals(other.name);
    }

    /** Half of a surrogate pair has no UTF-8 encoding, so replicas would decode different strings. */
    private static String truncateText(String text, int maxLength) {
        return text.length() <= maxLength
                ? text
                : text.substring(0, Character.isHighSurrogate(text.charAt(maxLength - 1)) ? maxLength - 1 : maxLength);
    }
}
