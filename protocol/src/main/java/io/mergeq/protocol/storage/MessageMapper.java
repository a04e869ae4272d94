package io.mergeq.protocol.storage;

import com.google.protobuf.Message;

/**
 * Converts a Java type to and from a Protobuf message. The schema alone defines the format, and the two are matched by name:
 *
 * <ul>
 *   <li>A record's component is the field of the same name in snake case. Null is an absent field.
 *   <li>A record without a field of its own is inlined: component {@code b} of component {@code a} is the field {@code a_b}.
 *   <li>A record with one component, such as an id, is stored as that component, unless its message has a field of that name.
 *   <li>A subtype of a sealed interface is the field of the message's {@code oneof} that has its name, or a type of its name.
 *   <li>An enum constant is the value of the same name. A list is a repeated field.
 *   <li>A map is a repeated message of a key and then a value or its components, sorted by key.
 * </ul>
 *
 * <p>A component, subtype or field without a counterpart throws an {@link IllegalStateException} when the mapper is created.
 * Instances are thread-safe.
 */
public final class MessageMapper<T, M extends Message> {
    private final Class<T> type;
    private final Class<M> messageType;
    private final ValueMapping mapping;

    MessageMapper(Class<T> type, Class<M> messageType, ValueMapping mapping) {
        this.type = type;
        this.messageType = messageType;
        this.mapping = mapping;
    }

    public M encodeValue(T value) {
        return messageType.cast(mapping.encoder().apply(value));
    }

    /** Throws a {@link StoredFormatException} if {@code message} has an unknown enum value or subtype. */
    public T decodeMessage(M message) {
        return type.cast(mapping.decoder().apply(message));
    }
}
