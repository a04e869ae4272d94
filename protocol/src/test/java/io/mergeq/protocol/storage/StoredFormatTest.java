package io.mergeq.protocol.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.core.snapshot.ClusterSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
    private static final CommandBatch ENTRY = new CommandBatch(7, List.of(new Control.SetBudget(800, "admin")));

    @Property(seed = "1", tries = 500)
    void logEntryRoundTrips(@ForAll long seed) {
        CommandBatch entry = new RandomValues(seed).generateValue(CommandBatch.class);
        assertThat(CommandBatchCodec.decodeEntry(CommandBatchCodec.encodeEntry(entry)))
                .isEqualTo(entry);
    }

    @Property(seed = "1", tries = 200)
    void rejectionRoundTrips(@ForAll long seed) {
        Rejection rejection = new RandomValues(seed).generateValue(Rejection.class);
        assertThat(CommandCodec.decodeRejection(CommandCodec.encodeRejection(rejection)))
                .isEqualTo(rejection);
    }

    @Property(seed = "1", tries = 200)
    void snapshotRoundTrips(@ForAll long seed) throws IOException {
        ClusterSnapshot snapshot = new RandomValues(seed).generateValue(ClusterSnapshot.class);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        SnapshotCodec.writeSnapshot(snapshot, output);
        byte[] singleMessage = Envelope.wrapMessage(
                Envelope.unwrapMessage(output.toByteArray(), SnapshotProto.QueueSnapshot.parser(), "snapshot"));

        for (byte[] bytes : List.of(output.toByteArray(), singleMessage)) {
            assertThat(SnapshotCodec.readSnapshot(ByteSource.wrap(bytes), "snapshot"))
                    .isEqualTo(snapshot);
        }
    }

    @Test
    void clusterAndDefaultQueueShareNoFieldNumber() {
        assertThat(SnapshotProto.ClusterSnapshot.getDescriptor().getFields())
                .allMatch(field -> SnapshotProto.QueueSnapshot.getDescriptor().isReservedNumber(field.getNumber()));
    }

    @Test
    void decodedDependencyListsShareTheirIds() {
        var mapper = Mappers.createFactory().createMapper(BuildSpec.class, TypesProto.BuildSpec.getDefaultInstance());
        BuildSpec spec = mapper.decodeMessage(TypesProto.BuildSpec.newBuilder()
                .setKind(TypesProto.BuildKind.HEDGE)
                .addAssumesLandedIds("c1")
                .addAssumesNotLandedIds("c1")
                .build());
        SequenceIndex index = new InMemoryChangeHistory();

        assertThat(spec.assumesLanded().listIds(index).get(0))
                .isSameAs(spec.assumesNotLanded().listIds(index).get(0));
    }

    @Test
    void refusesToMapAComponentOrFieldWithoutCounterpart() {
        record Narrow(String oldCommit, String commit) {}
        record Wide(String change, String commit, int size) {}
        assertThatThrownBy(() -> new MapperFactory()
                        .createMapper(Wide.class, MainlineProto.LandingIntent.Member.getDefaultInstance()))
                .hasMessageContaining("size");
        assertThatThrownBy(() -> new MapperFactory()
                        .createMapper(Narrow.class, MainlineProto.MainlineRewrite.getDefaultInstance()))
                .hasMessageContaining("detected_at_ms");
    }

    @Property(seed = "1", tries = 200)
    void finalChangeRoundTrips(@ForAll long seed) {
        FinalChange change = new RandomValues(seed).generateValue(FinalChange.class);
        assertThat(FinalChangeCodec.decodeChange(FinalChangeCodec.encodeChange(change)))
                .isEqualTo(change);
    }

    @Property(seed = "1", tries = 500)
    void eventRoundTrips(@ForAll long seed, @ForAll long timeMs) {
        RandomValues values = new RandomValues(seed);
        QueueEvent event = values.generateValue(QueueEvent.class);
        QueueName queue = values.generateValue(QueueName.class);
        Map<ChangeId, ChangeOutcome> outcomes = event instanceof QueueEvent.ChangeResolved resolved
                ? Map.of(resolved.outcome().spec().id(), resolved.outcome())
                : Map.of();
        assertThat(EventCodec.decodeEvent(EventCodec.encodeEvent(timeMs, queue, event), outcomes::get))
                .isEqualTo(new EventCodec.TimedEvent(timeMs, queue, event));
    }

    @Test
    void detectsEveryBitFlipAndTruncation() {
        byte[] bytes = CommandBatchCodec.encodeEntry(ENTRY);
        for (int bitIndex = 0; bitIndex < bytes.length * Byte.SIZE; bitIndex++) {
            byte[] flipped = bytes.clone();
            flipped[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            for (byte[] corrupt : List.of(flipped, Arrays.copyOf(bytes, bitIndex / Byte.SIZE))) {
                assertThatThrownBy(() -> CommandBatchCodec.decodeEntry(corrupt))
                        .isInstanceOf(StoredFormatException.class)
                        .hasMessageStartingWith("log entry is corrupt");
                assertThatThrownBy(() -> Envelope.verifyEnvelope(ByteSource.wrap(corrupt), "file"))
                        .hasMessageStartingWith("file is corrupt");
            }
        }
    }

    @Test
    void rejectsUnknownFormatVersion() {
        byte[] bytes = CommandBatchCodec.encodeEntry(ENTRY);
        bytes[0] = 99;
        int checksumOffset = bytes.length - Integer.BYTES;
        ByteBuffer.wrap(bytes).putInt(checksumOffset, Envelope.computeChecksum(bytes, checksumOffset));
        assertThatThrownBy(() -> CommandBatchCodec.decodeEntry(bytes))
                .hasMessage("log entry has format version 99, but this release reads only versions up to "
                        + RulesVersion.LATEST);
    }

    @Test
    void rejectsUnknownCommandTypeAndEnumValue() {
        var command = LogProto.Command.newBuilder();
        assertThatThrownBy(() -> CommandCodec.decodeCommand(command.build())).isInstanceOf(StoredFormatException.class);
        command.getFundBuildBuilder().setKindValue(99);
        assertThatThrownBy(() -> CommandCodec.decodeCommand(command.build()))
                .isInstanceOf(StoredFormatException.class)
                .hasMessageContaining("BuildKind");
    }
}
