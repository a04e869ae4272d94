package io.mergeq.protocol.storage;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores each subtype of the sealed interface {@code type} in one field of a message's first {@code oneof}. */
record OneofMapping(Class<?> type, List<Case> cases) implements FieldsMapping {
    record Case(Class<?> subtype, SingleFieldMapping mapping) {}

    @Override
    public void writeFields(Object value, Message.Builder builder) {
        for (Case candidate : cases) {
            if (candidate.subtype().isInstance(value)) {
                candidate.mapping().writeFields(value, builder);
                return;
            }
        }
        throw new IllegalArgumentException(value.getClass() + " is excluded from the mapping of " + type);
    }

    @Override
    public @Nullable Object readFields(Message message) {
        FieldDescriptor field = message.getOneofFieldDescriptor(
                message.getDescriptorForType().getOneofs().get(0));
        for (Case candidate : cases) {
            if (candidate.mapping().field().equals(field)) {
                return candidate.mapping().readFields(message);
            }
        }
        throw new StoredFormatException(type.getSimpleName() + " has a type that this release does not support: fields "
                + (field == null ? message.getUnknownFields().asMap().keySet() : List.of(field.getNumber())));
    }
}
