package io.mergeq.protocol.storage;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Stores a Java value in some of the fields of a message. */
interface FieldsMapping {
    void writeFields(Object value, Message.Builder builder);

    /** Returns null if the value is nullable and its field is absent. */
    @Nullable
    Object readFields(Message message);
}
