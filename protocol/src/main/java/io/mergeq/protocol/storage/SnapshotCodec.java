package io.mergeq.protocol.storage;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.mergeq.core.QueueSnapshot;
import io.mergeq.core.RulesVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts the pending state to and from an {@link Envelope}, one change at a time. Under rules version 1, each build repeats the
 * ids of its dependencies, so the encoded state can be ten times larger than the state on the heap.
 */
public final class SnapshotCodec {
    private static final int READ_BUFFER_BYTES = 64 << 10;
    private static final MessageMapper<QueueSnapshot, SnapshotProto.QueueSnapshot> SNAPSHOT =
            Mappers.createFactory().createMapper(QueueSnapshot.class, SnapshotProto.QueueSnapshot.getDefaultInstance());
    private static final MessageMapper<QueueSnapshot.Change, SnapshotProto.QueueSnapshot.Change> CHANGE =
            Mappers.createFactory()
                    .createMapper(QueueSnapshot.Change.class, SnapshotProto.QueueSnapshot.Change.getDefaultInstance());

    private SnapshotCodec() {}

    /** Writes {@code snapshot} to {@code output}, which stays open. Equal snapshots give equal bytes. */
    public static void writeSnapshot(QueueSnapshot snapshot, OutputStream output) throws IOException {
        var changeParts = Iterables.transform(
                snapshot.changes(),
                change -> SnapshotProto.QueueSnapshot.newBuilder()
                        .addChanges(CHANGE.encodeValue(change))
                        .build());
        Envelope.writeMessageParts(
                Iterables.concat(List.of(SNAPSHOT.encodeValue(withChanges(snapshot, List.of()))), changeParts), output);
    }

    /** Reads a snapshot, or throws a {@link StoredFormatException} that names {@code sourceName}. */
    public static QueueSnapshot readSnapshot(ByteSource source, String sourceName) throws IOException {
        List<QueueSnapshot.Change> changes = new ArrayList<>();
        UnknownFieldSet.Builder otherFields = UnknownFieldSet.newBuilder();
        try (InputStream stream = Envelope.verifyEnvelope(source, sourceName).openStream()) {
            CodedInputStream input = CodedInputStream.newInstance(stream, READ_BUFFER_BYTES);
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == SnapshotProto.QueueSnapshot.CHANGES_FIELD_NUMBER) {
                    changes.add(
                            CHANGE.decodeMessage(SnapshotProto.QueueSnapshot.Change.parseFrom(input.readByteArray())));
                } else {
                    otherFields.mergeFieldFrom(tag, input);
                }
                // The stream otherwise refuses input beyond 2 GiB.
                input.resetSizeCounter();
            }
            var message = SnapshotProto.QueueSnapshot.newBuilder()
                    .setRulesVersion(RulesVersion.V1)
                    .mergeFrom(otherFields.build().toByteString());
            return withChanges(SNAPSHOT.decodeMessage(message.build()), changes);
        } catch (InvalidProtocolBufferException exception) {
            throw new StoredFormatException(sourceName + " is corrupt: " + exception.getMessage(), exception);
        }
    }

    private static QueueSnapshot withChanges(QueueSnapshot snapshot, List<QueueSnapshot.Change> changes) {
        return (QueueSnapshot)
                new RecordAccessor(QueueSnapshot.class).withComponent(snapshot, "changes", List.copyOf(changes));
    }
}
