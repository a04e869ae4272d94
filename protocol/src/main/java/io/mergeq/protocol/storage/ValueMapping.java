package io.mergeq.protocol.storage;

import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Converts a Java value to and from what the reflection API of Protobuf takes as a field's value. */
record ValueMapping(UnaryOperator<Object> encoder, UnaryOperator<Object> decoder) {
    static final ValueMapping IDENTITY = new ValueMapping(value -> value, value -> value);

    static ValueMapping forEnum(Class<?> type, EnumDescriptor descriptor) {
        Map<Object, Object> valuesByConstant = new HashMap<>();
        Map<Object, Object> constantsByValue = new HashMap<>();
        for (Object constant : type.getEnumConstants()) {
            EnumValueDescriptor value = descriptor.findValueByName(((Enum<?>) constant).name());
            if (value == null) {
                throw new IllegalStateException(descriptor.getFullName() + " has no value " + constant);
            }
            valuesByConstant.put(constant, value);
            constantsByValue.put(value, constant);
        }
        return new ValueMapping(constant -> Objects.requireNonNull(valuesByConstant.get(constant)), value -> {
            Object constant = constantsByValue.get(value);
            if (constant == null) {
                throw new StoredFormatException(type.getSimpleName() + " has no value " + value + " in this release");
            }
            return constant;
        });
    }

    /** Returns the mapping that encodes with this one and then with {@code next}. */
    ValueMapping andThen(ValueMapping next) {
        return new ValueMapping(
                value -> next.encoder.apply(encoder.apply(value)), value -> decoder.apply(next.decoder.apply(value)));
    }

    ValueMapping toListMapping() {
        return new ValueMapping(list -> mapElements(list, encoder), list -> mapElements(list, decoder));
    }

    private static Object mapElements(Object list, UnaryOperator<Object> mapper) {
        Object[] elements = ((List<?>) list).toArray();
        Arrays.setAll(elements, index -> mapper.apply(elements[index]));
        return List.of(elements);
    }
}
