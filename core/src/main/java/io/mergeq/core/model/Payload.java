package io.mergeq.core.model;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Input for the build executor, opaque to the queue and unreachable from a {@code QueueView}.  */
public final class Payload {
    private static final byte[] NO_BYTES = {};

    private final String type;
    private final String data;
    private final byte[] binaryData;
    private final List<ChangeId> references;

    public Payload(String type, String data, List<ChangeId> references) {
        this(type, data, NO_BYTES, references);
    }

    public Payload(String type, String data, byte[] binaryData, List<ChangeId> references) {
        this.type = type;
        this.data = data;
        this.binaryData = binaryData.length == 0 ? NO_BYTES : binaryData.clone();
        this.references = List.copyOf(references);
    }

    /** Names the executor and the format version of the data, such as {@code simulation/1}. */
    public String type() {
        return type;
    }

    public String data() {
        return data;
    }

    public byte[] binaryData() {
        return binaryData.clone();
    }

    public int getBinaryLength() {
        return binaryData.length;
    }

    /** Returns the changes whose presence on the mainline the executor needs to know. */
    public List<ChangeId> references() {
        return references;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Payload payload
                && type.equals(payload.type)
                && data.equals(payload.data)
                && Arrays.equals(binaryData, payload.binaryData)
                && references.equals(payload.references);
    }

    @Override
    public int hashCode() {
        return 31 * data.hashCode() + Arrays.hashCode(binaryData);
    }

    @Override
    public String toString() {
        return "Payload[type=" + type + ", data=" + data + HexFormat.of().formatHex(binaryData) + ", references="
                + references + "]";
    }
}
