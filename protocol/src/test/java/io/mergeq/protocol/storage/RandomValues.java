package io.mergeq.protocol.storage;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.snapshot.QueueSnapshot;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates core values by reflection, so that a new field, constant or subtype fails the tests until it has a codec. */
final class RandomValues {
    private static final List<String> STRINGS = List.of("", "a", "//lib:core", "梧桐", "🌳", "line\nbreak\0");

    private final SplittableRandom random;

    RandomValues(long seed) {
        random = new SplittableRandom(seed);
    }

    <T> T generateValue(Class<T> type) {
        return type.cast(generateObject(type));
    }

    private Object generateObject(Type type) {
        if (type instanceof ParameterizedType collection) {
            Type[] arguments = collection.getActualTypeArguments();
            Stream<Object> elements =
                    Stream.generate(() -> generateObject(arguments[0])).limit(random.nextInt(4));
            return collection.getRawType().equals(List.class)
                    ? elements.toList()
                    : elements.distinct().collect(Collectors.toMap(key -> key, key -> generateObject(arguments[1])));
        }
        Class<?> valueClass = (Class<?>) type;
        if (valueClass == ChangeList.Sequences.class) {
            return ChangeList.ofSequences(
                    random.longs(random.nextInt(6), 0, 200_000).distinct().toArray());
        } else if (valueClass == Payload.class) {
            List<ChangeId> references = List.of(generateValue(ChangeId.class));
            return random.nextBoolean()
                    ? new Payload(generateValue(String.class), generateValue(String.class), references)
                    : new Payload(
                            generateValue(String.class),
                            generateValue(String.class),
                            new byte[] {0, (byte) random.nextInt()},
                            references);
        } else if (valueClass == QueueName.class) {
            return random.nextBoolean() ? QueueName.DEFAULT : new QueueName("q" + random.nextInt());
        } else if (valueClass == Command.InQueue.class) {
            Command command = generateValue(Command.class);
            return command instanceof Command.InQueue
                    ? command
                    : Command.InQueue.addressCommand(generateValue(QueueName.class), command);
        } else if (valueClass.isEnum()) {
            return chooseElement(Arrays.asList(valueClass.getEnumConstants()));
        } else if (valueClass.isSealed()) {
            return generateObject(chooseElement(Arrays.asList(valueClass.getPermittedSubclasses())));
        } else if (valueClass.isRecord()) {
            return generateRecord(valueClass);
        }
        return switch (valueClass.getSimpleName()) {
            case "String" -> random.nextBoolean() ? chooseElement(STRINGS) : "s" + random.nextInt();
            case "long", "Long" -> chooseElement(List.of(0L, random.nextLong(), random.nextLong(1000)));
            case "int", "Integer" -> chooseElement(List.of(0, random.nextInt(), random.nextInt(1000)));
            case "boolean" -> random.nextBoolean();
            default -> throw new IllegalArgumentException("unsupported type " + type);
        };
    }

    private Object generateRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Object[] arguments =
                Arrays.stream(components).map(this::generateComponent).toArray();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            return type.getConstructor(types).newInstance(arguments);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot construct " + type, exception);
        }
    }

    private Object generateComponent(RecordComponent component) {
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        Object value = generateObject(component.getGenericType());
        if (component.getName().equals("queues") && value.equals(List.of())) {
            return List.of(generateValue(QueueSnapshot.class));
        }
        return component.getName().equals("targets") && value.equals(List.of())
                ? List.of(ChangeSpec.ALL_TARGETS)
                : value;
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
