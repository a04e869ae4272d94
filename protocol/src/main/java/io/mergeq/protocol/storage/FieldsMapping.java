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

/** Stores a Java value in some of the fields of a message. */
interface FieldsMapping {
    void writeFields(Object value, Message.Builder builder);

    /** Returns null if the value is nullable and its field is absent. */
    @Nullable Object readFields(Message message);
}
