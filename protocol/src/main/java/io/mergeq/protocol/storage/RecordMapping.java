package io.mergeq.protocol.storage;

import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores each component of a record with its own mapping. */
record RecordMapping(RecordAccessor accessor, List<FieldsMapping> components) implements FieldsMapping {
    @Override
    public void writeFields(Object value, Message.Builder builder) {
        for (int index = 0; index < components.size(); index++) {
            Object component = accessor.getComponent(value, index);
            if (component != null) {
                components.get(index).writeFields(component, builder);
            }
        }
    }

    @Override
    public Object readFields(Message message) {
        @Nullable Object[] values = new Object[components.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = components.get(index).readFields(message);
        }
        return accessor.createInstance(values);
    }
}
