package io.mergeq.protocol.storage;

import org.jspecify.annotations.Nullable;
import java.util.stream.Stream;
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

import java.lang.reflect.AccessibleObject;

/** Reads and creates the instances of a record class, which need not be public. */
final class RecordAccessor {
    private final Constructor<?> constructor;
    private final Method[] getters;

    RecordAccessor(Class<?> type) {
        getters = Stream.of(type.getRecordComponents()).map(RecordComponent::getAccessor).toArray(Method[]::new);
        try {
            constructor = type.getDeclaredConstructor(Stream.of(getters).map(Method::getReturnType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException exception) { throw new IllegalStateException(exception); }
        constructor.setAccessible(true);
        AccessibleObject.setAccessible(getters, true);
    }

    @Nullable Object getComponent(Object instance, int index) {
        try { return getters[index].invoke(instance); } catch (ReflectiveOperationException exception) { throw unwrapFailure(exception); }
    }

    Object createInstance(@Nullable Object... components) {
        try { return constructor.newInstance(components); } catch (ReflectiveOperationException exception) { throw unwrapFailure(exception); }
    }

    /** Returns a copy of {@code instance} in which the component {@code name} is {@code value}. */
Object withComponent(Object instance, String name, Object value) {
@Nullable Object[] components = new Object[getters.length];
for (int index = 0; index < getters.length; index++) { components[index] = getters[index].getName().equals(name) ? value : getComponent(instance, index); }
return createInstance(components); }

private static RuntimeException unwrapFailure(ReflectiveOperationException exception) {
        return exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
    }
}
