package io.mergeq.protocol.storage;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Converts a map with comparable keys to and from a sorted list of messages of the type of {@code defaultEntry}. */
record MapMapping(Message defaultEntry, FieldsMapping keyMapping, FieldsMapping valueMapping) {
    Object encodeMap(Object map) {
        List<Message> entries = new ArrayList<>();
        new TreeMap<Object, Object>((Map<?, ?>) map).forEach((key, value) -> {
            Message.Builder entry = defaultEntry.newBuilderForType();
            keyMapping.writeFields(key, entry);
            valueMapping.writeFields(value, entry);
            entries.add(entry.build());
        });
        return entries;
    }

    Object decodeMap(Object entries) {
        return ((List<?>) entries)
                .stream()
                        .map(Message.class::cast)
                        .collect(Collectors.toUnmodifiableMap(
                                entry -> Objects.requireNonNull(keyMapping.readFields(entry)),
                                entry -> Objects.requireNonNull(valueMapping.readFields(entry))));
    }
}
