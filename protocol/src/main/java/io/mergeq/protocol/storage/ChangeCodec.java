package io.mergeq.protocol.storage;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.Submission;
import java.util.List;

/** Converts submitted changes to and from Protobuf messages. */
public final class ChangeCodec {
    /** Thousands of builds can list the same dependency, and an object for each mention would fill the heap. */
    private static final Interner<ChangeId> IDS = Interners.newWeakInterner();

    private ChangeCodec() {}

    public static TypesProto.Payload encodePayload(Payload payload) {
        return TypesProto.Payload.newBuilder()
                .setType(payload.type())
                .setData(payload.data())
                .setBinaryData(ByteString.copyFrom(payload.binaryData()))
                .addAllReferences(encodeIds(payload.references()))
                .build();
    }

    public static Payload decodePayload(TypesProto.Payload message) {
        return new Payload(
                message.getType(),
                message.getData(),
                message.getBinaryData().toByteArray(),
                decodeIds(message.getReferencesList()));
    }

    static TypesProto.Submission encodeSubmission(Submission submission) {
        return TypesProto.Submission.newBuilder()
                .setSpec(encodeSpec(submission.spec()))
                .setPayload(encodePayload(submission.payload()))
                .setSubmitter(submission.submitter())
                .setContentDigest(submission.contentDigest())
                .build();
    }

    static Submission decodeSubmission(TypesProto.Submission message) {
        return new Submission(
                decodeSpec(message.getSpec()),
                decodePayload(message.getPayload()),
                message.getSubmitter(),
                message.getContentDigest());
    }

    static TypesProto.ChangeSpec encodeSpec(ChangeSpec spec) {
        var message = TypesProto.ChangeSpec.newBuilder()
                .setId(spec.id().value())
                .setAuthor(spec.author())
                .setTitle(spec.title())
                .addAllTargets(spec.targets())
                .setLinesChanged(spec.linesChanged());
        if (spec.parent() != null) {
            message.setParent(spec.parent().value());
        }
        return message.build();
    }

    static ChangeSpec decodeSpec(TypesProto.ChangeSpec message) {
        return new ChangeSpec(
                new ChangeId(message.getId()),
                message.getAuthor(),
                message.getTitle(),
                message.getTargetsList(),
                message.getLinesChanged(),
                message.hasParent() ? new ChangeId(message.getParent()) : null);
    }

    static List<String> encodeIds(List<ChangeId> ids) {
        return ids.stream().map(ChangeId::value).toList();
    }

    static List<ChangeId> decodeIds(List<String> ids) {
        return ids.stream().map(id -> IDS.intern(new ChangeId(id))).toList();
    }
}
