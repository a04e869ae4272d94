package io.mergeq.protocol.storage;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.mergeq.core.command.Command;
import io.mergeq.core.legacy.LegacyReports;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.TestResults;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mappers that the worker protocol shares with the stored formats, and the stored forms of the few types that differ from their messages. */
public final class Mappers {
    /** Under rules version 1 thousands of builds can list one dependency, and an object for each mention would fill the heap. */
    private static final Interner<ChangeId> IDS = Interners.newWeakInterner();

    public static final MessageMapper<Payload, TypesProto.Payload> PAYLOAD =
            createFactory().createMapper(Payload.class, TypesProto.Payload.getDefaultInstance());
    public static final MessageMapper<BuildReport, TypesProto.BuildReport> BUILD_REPORT =
            createFactory().createMapper(BuildReport.class, TypesProto.BuildReport.getDefaultInstance());

    public static final MessageMapper<FailedTest, TypesProto.FailedTest> FAILED_TEST =
            createFactory().createMapper(FailedTest.class, TypesProto.FailedTest.getDefaultInstance());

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

    private record StoredReport(
            BuildResult result,
            List<String> failedTargets,
            String message,
            @Nullable MergeFailure mergeFailure,
            List<ChangeId> hintedChanges,
            List<String> addedDependencies,
            boolean hasPassedCheck,
            @Nullable StopReason stopReason,
            @Nullable TestResults testResults) {
        static StoredReport of(BuildReport report) {
            boolean isInferable =
                    report.stopReason() == LegacyReports.inferStopReason(report.result(), report.message());
            return new StoredReport(
                    report.result(),
                    report.failedTargets(),
                    report.message(),
                    report.mergeFailure(),
                    report.hintedChanges(),
                    report.addedDependencies(),
                    report.hasPassedCheck(),
                    isInferable ? null : report.stopReason(),
                    report.testResults().equals(TestResults.NONE) ? null : report.testResults());
        }

        BuildReport toReport() {
            return new BuildReport(
                    result,
                    failedTargets,
                    message,
                    mergeFailure,
                    hintedChanges,
                    addedDependencies,
                    hasPassedCheck,
                    stopReason != null ? stopReason : LegacyReports.inferStopReason(result, message),
                    testResults != null ? testResults : TestResults.NONE);
        }
    }

    private Mappers() {}

    /** The default queue is an absent field, as in the data of releases that have no other queue. */
    static String encodeQueueName(QueueName queue) {
        return queue.equals(QueueName.DEFAULT) ? "" : queue.value();
    }

    static QueueName decodeQueueName(String name) {
        return name.isEmpty() ? QueueName.DEFAULT : new QueueName(name);
    }

    static MapperFactory createFactory() {
        MapperFactory factory = new MapperFactory();
        factory.addAdapter(QueueName.class, String.class, Mappers::encodeQueueName, Mappers::decodeQueueName);
        factory.excludeSubtype(Command.InQueue.class);
        factory.addAdapter(BuildReport.class, StoredReport.class, StoredReport::of, StoredReport::toReport);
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
