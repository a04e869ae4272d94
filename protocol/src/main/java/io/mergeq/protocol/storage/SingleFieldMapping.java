package io.mergeq.protocol.storage;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Stores a value in one field. */
record SingleFieldMapping(FieldDescriptor field, ValueMapping mapping, boolean nullable) implements FieldsMapping {
    SingleFieldMapping {
        if (nullable && !field.hasPresence()) {
            throw new IllegalStateException(field.getFullName() + " must be optional to store null");
        }
    }

    @Override
    public void writeFields(Object value, Message.Builder builder) {
        builder.setField(field, mapping.encoder().apply(value));
    }

    @Override
    public @Nullable Object readFields(Message message) {
        return nullable && !message.hasField(field) ? null : mapping.decoder().apply(message.getField(field));
    }
}
