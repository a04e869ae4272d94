package io.mergeq.api.mapping;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Payload;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Stores a {@link SimulationSpec} as the payload of a change. */
public final class SimulationPayloads {
    public static final String PAYLOAD_TYPE = "simulation/1";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private SimulationPayloads() {}

    /** Parses {@code payload}, and throws an {@link IllegalArgumentException} if it has another type or invalid data. */
    public static SimulationSpec fromPayload(Payload payload) {
        if (!payload.type().equals(PAYLOAD_TYPE)) {
            throw new IllegalArgumentException("payload type must be " + PAYLOAD_TYPE + ", got " + payload.type());
        }
        try {
            return MAPPER.readValue(payload.data(), SimulationSpec.class);
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException("payload data is invalid: " + exception.getOriginalMessage(), exception);
        }
    }

    public static Payload toPayload(SimulationSpec spec) {
        try {
            return new Payload(PAYLOAD_TYPE, MAPPER.writeValueAsString(spec), listReferences(spec));
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the {@code with} and {@code without} ids of the defects. */
    public static List<ChangeId> listReferences(SimulationSpec spec) {
        return spec.defects().isEmpty()
                ? List.of()
                : spec.defects().stream()
                        .flatMap(defect -> Stream.of(defect.with(), defect.without()))
                        .filter(Objects::nonNull)
                        .distinct()
                        .map(ChangeId::new)
                        .toList();
    }
}
