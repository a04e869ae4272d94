package io.mergeq.protocol.storage;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates {@link MessageMapper}s. It is confined to one thread. */
final class MapperFactory {
    private final Map<Class<?>, Adapter> adapters = new HashMap<>();
    private final Set<Class<?>> excludedSubtypes = new HashSet<>();

    private record Adapter(Class<?> storedType, ValueMapping conversion) {}

    /** Stores each {@code type} as the {@code storedType} to which {@code encoder} converts it. */
    <T, S> void addAdapter(Class<T> type, Class<S> storedType, Function<T, S> encoder, Function<S, T> decoder) {
        adapters.put(
                type,
                new Adapter(
                        storedType,
                        new ValueMapping(
                                value -> encoder.apply(type.cast(value)),
                                value -> decoder.apply(storedType.cast(value)))));
    }

    /** Leaves a {@code subtype} of a sealed interface to the caller. */
    void excludeSubtype(Class<?> subtype) {
        excludedSubtypes.add(subtype);
    }

    <T, M extends Message> MessageMapper<T, M> createMapper(Class<T> type, M defaultInstance) {
        @SuppressWarnings("unchecked") // Generated message classes are final.
        Class<M> messageType = (Class<M>) defaultInstance.getClass();
        return new MessageMapper<>(type, messageType, mapMessage(type, defaultInstance));
    }

    private ValueMapping mapField(Type type, FieldDescriptor field, Message parent) {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            return generic.getRawType().equals(Map.class)
                    ? mapEntries(arguments[0], arguments[1], getDefaultInstance(field, parent))
                    : mapField(arguments[0], field, parent).toListMapping();
        }
        Class<?> valueClass = (Class<?>) type;
        Adapter adapter = adapters.get(valueClass);
        if (adapter != null) {
            return adapter.conversion().andThen(mapField(adapter.storedType(), field, parent));
        }
        boolean isMessage = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
        if (valueClass.isRecord() && valueClass.getRecordComponents().length == 1) {
            RecordComponent component = valueClass.getRecordComponents()[0];
            if (!isMessage || field.getMessageType().findFieldByName(toSnakeCase(component.getName())) == null) {
                RecordAccessor accessor = new RecordAccessor(valueClass);
                return new ValueMapping(
                                value -> Objects.requireNonNull(accessor.getComponent(value, 0)),
                                value -> accessor.createInstance(value))
                        .andThen(mapField(component.getGenericType(), field, parent));
            }
        }
        if (isMessage) {
            return mapMessage(valueClass, getDefaultInstance(field, parent));
        }
        return valueClass.isEnum() ? ValueMapping.forEnum(valueClass, field.getEnumType()) : ValueMapping.IDENTITY;
    }

    private ValueMapping mapMessage(Class<?> type, Message defaultInstance) {
        Descriptor descriptor = defaultInstance.getDescriptorForType();
        FieldsMapping mapping;
        if (descriptor.getRealOneofs().isEmpty()) {
            Set<FieldDescriptor> unmappedFields = new LinkedHashSet<>(descriptor.getFields());
            mapping = mapRecord(type, "", defaultInstance, unmappedFields);
            if (!unmappedFields.isEmpty()) {
                throw new IllegalStateException(type + " has no component for " + unmappedFields);
            }
        } else {
            List<OneofMapping.Case> cases = new ArrayList<>();
            addCases(type, defaultInstance, cases);
            mapping = new OneofMapping(type, cases);
        }
        return new ValueMapping(
                value -> {
                    Message.Builder builder = defaultInstance.newBuilderForType();
                    mapping.writeFields(value, builder);
                    return builder.buildPartial();
                },
                message -> Objects.requireNonNull(mapping.readFields((Message) message)));
    }

    private FieldsMapping mapRecord(Class<?> type, String prefix, Message parent, Set<FieldDescriptor> unmappedFields) {
        Adapter adapter = adapters.get(type);
        if (adapter != null) {
            return new AdaptedMapping(
                    adapter.conversion(), mapRecord(adapter.storedType(), prefix, parent, unmappedFields));
        }
        Descriptor descriptor = parent.getDescriptorForType();
        if (!type.isRecord()) {
            throw new IllegalStateException(
                    descriptor.getFullName() + " has no field for the component path " + prefix);
        }
        List<FieldsMapping> components = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            String name = prefix + toSnakeCase(component.getName());
            FieldDescriptor field = descriptor.findFieldByName(name);
            unmappedFields.remove(field);
            components.add(
                    field == null
                            ? mapRecord(component.getType(), name + "_", parent, unmappedFields)
                            : new SingleFieldMapping(
                                    field,
                                    mapField(component.getGenericType(), field, parent),
                                    component.getAnnotatedType().isAnnotationPresent(Nullable.class)));
        }
        return new RecordMapping(new RecordAccessor(type), components);
    }

    private void addCases(Class<?> type, Message parent, List<OneofMapping.Case> cases) {
        if (excludedSubtypes.contains(type)) {
            return;
        }
        String name = type.getSimpleName();
        for (FieldDescriptor field :
                parent.getDescriptorForType().getOneofs().get(0).getFields()) {
            boolean hasTypeName = type.isSealed()
                    && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                    && field.getMessageType().getName().equals(name);
            if (hasTypeName || field.getName().equals(toSnakeCase(name))) {
                cases.add(new OneofMapping.Case(
                        type, new SingleFieldMapping(field, mapField(type, field, parent), false)));
                return;
            }
        }
        if (!type.isSealed()) {
            throw new IllegalStateException(
                    parent.getDescriptorForType().getFullName() + " has no field " + toSnakeCase(name));
        }
        for (Class<?> subtype : type.getPermittedSubclasses()) {
            addCases(subtype, parent, cases);
        }
    }

    private ValueMapping mapEntries(Type keyType, Type valueType, Message entry) {
        List<FieldDescriptor> fields = entry.getDescriptorForType().getFields();
        FieldsMapping key = new SingleFieldMapping(fields.get(0), mapField(keyType, fields.get(0), entry), false);
        FieldsMapping value = valueType instanceof Class<?> valueClass && valueClass.isRecord()
                ? mapRecord(valueClass, "", entry, new HashSet<>())
                : new SingleFieldMapping(fields.get(1), mapField(valueType, fields.get(1), entry), false);
        MapMapping mapping = new MapMapping(entry, key, value);
        return new ValueMapping(mapping::encodeMap, mapping::decodeMap);
    }

    private static Message getDefaultInstance(FieldDescriptor field, Message parent) {
        return parent.newBuilderForType().newBuilderForField(field).getDefaultInstanceForType();
    }

    private static String toSnakeCase(String name) {
        return CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, name);
    }

    private record AdaptedMapping(ValueMapping conversion, FieldsMapping stored) implements FieldsMapping {
        @Override
        public void writeFields(Object value, Message.Builder builder) {
            stored.writeFields(conversion.encoder().apply(value), builder);
        }

        @Override
        public Object readFields(Message message) {
            return conversion.decoder().apply(Objects.requireNonNull(stored.readFields(message)));
        }
    }
}
