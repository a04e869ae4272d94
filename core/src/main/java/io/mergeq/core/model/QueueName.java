package io.mergeq.core.model;

/** The name of a queue, which is unique in its cluster. */
public record QueueName(String value) implements Comparable<QueueName> {
    /** The queue that every cluster has. Whatever names no queue belongs to it. */
    public static final QueueName DEFAULT = new QueueName("default");

    public QueueName {
        if (value.isEmpty()) {
            throw new IllegalArgumentException("the name of a queue must not be empty");
        }
    }

    @Override
    public int compareTo(QueueName other) {
        return value.compareTo(other.value);
    }

    @Override
    public String toString() {
        return value;
    }
}
