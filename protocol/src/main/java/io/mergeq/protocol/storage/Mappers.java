package io.mergeq.protocol.storage;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeList;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.SequenceSet;
import java.util.List;

/** The mappers that the worker protocol shares with the stored formats, and the stored forms of the few types that differ from their messages. */
public final class Mappers {
    /** Under rules version 1 thousands of builds can list one dependency, and an object for each mention would fill the heap. */
    private static final Interner<ChangeId> IDS = Interners.newWeakInterner();

    public static final MessageMapper<Payload, TypesProto.Payload> PAYLOAD =
            createFactory().createMapper(Payload.class, TypesProto.Payload.getDefaultInstance());
    public static final MessageMapper<BuildReport, TypesProto.BuildReport> BUILD_REPORT =
            createFactory().createMapper(BuildReport.class, TypesProto.BuildReport.getDefaultInstance());

    public static final MessageMapper<RequiredJob, TypesProto.RequiredJob> REQUIRED_JOB =
            createFactory().createMapper(RequiredJob.class, TypesProto.RequiredJob.getDefaultInstance());

    private record StoredPayload(String type, String data, ByteString binaryData, List<ChangeId> references) {
        static StoredPayload of(Payload payload) {
            return new StoredPayload(
                    payload.type(), payload.data(), ByteString.copyFrom(payload.binaryData()), payload.references());
        }

        Payload toPayload() {
            return new Payload(type, data, binaryData.toByteArray(), references);
        }
    }

    private record StoredChangeList(List<ChangeId> ids, List<SequenceSet> sequences) {
        static StoredChangeList of(ChangeList changes) {
            return changes instanceof ChangeList.Ids list
                    ? new StoredChangeList(list.ids(), List.of())
                    : new StoredChangeList(List.of(), ((ChangeList.Sequences) changes).segments());
        }

        ChangeList toChangeList() {
            return sequences.isEmpty()
                    ? new ChangeList.Ids(ids.stream().map(IDS::intern).toList())
                    : new ChangeList.Sequences(sequences);
        }
    }

    private Mappers() {}

    static MapperFactory createFactory() {
        MapperFactory factory = new MapperFactory();
        factory.addAdapter(Payload.class, StoredPayload.class, StoredPayload::of, StoredPayload::toPayload);
        factory.addAdapter(
                ChangeList.class, StoredChangeList.class, StoredChangeList::of, StoredChangeList::toChangeList);
        factory.addAdapter(
                SequenceSet.class,
                ByteString.class,
                set -> ByteString.copyFrom(set.toBytes()),
                bytes -> SequenceSet.fromBytes(bytes.asReadOnlyByteBuffer()));
        return factory;
    }
}
