package io.mergeq.protocol.storage;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.snapshot.QueueSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts the pending state to and from an {@link Envelope}, one change at a time. Under rules version 1, each build repeats the
 * ids of its dependencies, so the encoded state can be ten times larger than the state on the heap.
 */
public final class SnapshotCodec {
    private static final int READ_BUFFER_BYTES = 64 << 10;
    private static final MessageMapper<ClusterSnapshot, SnapshotProto.ClusterSnapshot> CLUSTER = Mappers.createFactory()
            .createMapper(ClusterSnapshot.class, SnapshotProto.ClusterSnapshot.getDefaultInstance());
    private static final MessageMapper<QueueSnapshot, SnapshotProto.QueueSnapshot> QUEUE =
            Mappers.createFactory().createMapper(QueueSnapshot.class, SnapshotProto.QueueSnapshot.getDefaultInstance());
    private static final MessageMapper<QueueSnapshot.Change, SnapshotProto.QueueSnapshot.Change> CHANGE =
            Mappers.createFactory()
                    .createMapper(QueueSnapshot.Change.class, SnapshotProto.QueueSnapshot.Change.getDefaultInstance());

    private SnapshotCodec() {}

    /** Writes {@code snapshot} to {@code output}, which stays open. Equal snapshots give equal bytes. */
    public static void writeSnapshot(ClusterSnapshot snapshot, OutputStream output) throws IOException {
        QueueSnapshot defaultQueue = snapshot.queues().get(0);
        List<Message> headers = List.of(
                CLUSTER.encodeValue(withQueues(snapshot, List.of())),
                QUEUE.encodeValue(withChanges(defaultQueue, List.of())));
        Iterable<Message> changeParts = Iterables.transform(
                defaultQueue.changes(),
                change -> SnapshotProto.QueueSnapshot.newBuilder()
                        .addChanges(CHANGE.encodeValue(change))
                        .build());
        Iterable<Message> queueParts = Iterables.transform(
                Iterables.skip(snapshot.queues(), 1),
                queue -> SnapshotProto.ClusterSnapshot.newBuilder()
                        .addQueues(QUEUE.encodeValue(queue))
                        .build());
        Envelope.writeMessageParts(Iterables.concat(headers, changeParts, queueParts), output);
    }

    /** Reads a snapshot, or throws a {@link StoredFormatException} that names {@code sourceName}. */
    public static ClusterSnapshot readSnapshot(ByteSource source, String sourceName) throws IOException {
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
            ByteString fields = otherFields.build().toByteString();
            ClusterSnapshot cluster = CLUSTER.decodeMessage(SnapshotProto.ClusterSnapshot.newBuilder()
                    .setRulesVersion(RulesVersion.V1)
                    .mergeFrom(fields)
                    .build());
            QueueSnapshot defaultQueue =
                    withChanges(QUEUE.decodeMessage(SnapshotProto.QueueSnapshot.parseFrom(fields)), changes);
            return withQueues(
                    cluster,
                    Stream.concat(Stream.of(defaultQueue), cluster.queues().stream())
                            .toList());
        } catch (InvalidProtocolBufferException exception) {
            throw new StoredFormatException(sourceName + " is corrupt: " + exception.getMessage(), exception);
        }
    }

    private static QueueSnapshot withChanges(QueueSnapshot snapshot, List<QueueSnapshot.Change> changes) {
        return (QueueSnapshot)
                new RecordAccessor(QueueSnapshot.class).withComponent(snapshot, "changes", List.copyOf(changes));
    }

    private static ClusterSnapshot withQueues(ClusterSnapshot snapshot, List<QueueSnapshot> queues) {
        return (ClusterSnapshot) new RecordAccessor(ClusterSnapshot.class).withComponent(snapshot, "queues", queues);
    }
}
