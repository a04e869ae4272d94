package io.mergeq.protocol.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Message;
import com.google.common.base.CaseFormat;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.function.UnaryOperator;

/** Stores each subtype of the sealed interface {@code type} in one field of a message's first {@code oneof}. */
record OneofMapping(Class<?> type, List<Case> cases) implements FieldsMapping {
    record Case(Class<?> subtype, SingleFieldMapping mapping) {}

    @Override public void writeFields(Object value, Message.Builder builder) {
        for (Case candidate : cases) {
            if (candidate.subtype().isInstance(value)) { candidate.mapping().writeFields(value, builder); return; }
        }
        throw new IllegalArgumentException(value.getClass() + " is excluded from the mapping of " + type);
    }

    @Override public @Nullable Object readFields(Message message) {
        FieldDescriptor field = message.getOneofFieldDescriptor(message.getDescriptorForType().getOneofs().get(0));
        for (Case candidate : cases) {
            if (candidate.mapping().field().equals(field)) { return candidate.mapping().readFields(message); }
        }
        throw new StoredFormatException(type.getSimpleName() + " has a type that this release does not support: fields "
                + (field == null ? message.getUnknownFields().asMap().keySet() : List.of(field.getNumber())));
    }
}
