package io.mergeq.protocol.storage;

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

/** Stores a value in one field. */
record SingleFieldMapping(FieldDescriptor field, ValueMapping mapping, boolean nullable) implements FieldsMapping {
    SingleFieldMapping {
        if (nullable && !field.hasPresence()) { throw new IllegalStateException(field.getFullName() + " must be optional to store null"); }
    }

    @Override public void writeFields(Object value, Message.Builder builder) { builder.setField(field, mapping.encoder().apply(value)); }

    @Override public @Nullable Object readFields(Message message) {
        return nullable && !message.hasField(field) ? null : mapping.decoder().apply(message.getField(field));
    }
}
