package io.mergeq.protocol.storage;

/** Converts between a core enum and the Protobuf enum that has the same constant names. */
final class EnumCodec {
    private EnumCodec() {}

    static <T extends Enum<T>> T convertEnum(Enum<?> value, Class<T> targetType) {
        try {
            return Enum.valueOf(targetType, value.name());
        } catch (IllegalArgumentException exception) {
            throw new StoredFormatException(
                    targetType.getSimpleName() + " has no value " + value.name() + " in this release", exception);
        }
    }
}
