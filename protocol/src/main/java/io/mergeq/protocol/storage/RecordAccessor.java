package io.mergeq.protocol.storage;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and creates the instances of a record class, which need not be public. */
final class RecordAccessor {
    private final Constructor<?> constructor;
    private final Method[] getters;

    RecordAccessor(Class<?> type) {
        getters = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getAccessor)
                .toArray(Method[]::new);
        try {
            constructor = type.getDeclaredConstructor(
                    Stream.of(getters).map(Method::getReturnType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException exception) {
            throw new IllegalStateException(exception);
        }
        constructor.setAccessible(true);
        AccessibleObject.setAccessible(getters, true);
    }

    @Nullable
    Object getComponent(Object instance, int index) {
        try {
            return getters[index].invoke(instance);
        } catch (ReflectiveOperationException exception) {
            throw unwrapFailure(exception);
        }
    }

    Object createInstance(@Nullable Object... components) {
        try {
            return constructor.newInstance(components);
        } catch (ReflectiveOperationException exception) {
            throw unwrapFailure(exception);
        }
    }

    /** Returns a copy of {@code instance} in which the component {@code name} is {@code value}. */
    Object withComponent(Object instance, String name, Object value) {
        @Nullable Object[] components = new Object[getters.length];
        for (int index = 0; index < getters.length; index++) {
            components[index] = getters[index].getName().equals(name) ? value : getComponent(instance, index);
        }
        return createInstance(components);
    }

    private static RuntimeException unwrapFailure(ReflectiveOperationException exception) {
        return exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
    }
}
