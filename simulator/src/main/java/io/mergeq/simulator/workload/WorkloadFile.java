package io.mergeq.simulator.workload;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the {@code workload/1} format: a header line, then one change per line. */
public final class WorkloadFile {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .withConfigOverride(
                    SimulationSpec.class,
                    override -> override.setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties("environment")))
            .build();

    private final WorkloadValidator validator = new WorkloadValidator();
    private final List<WorkloadChange> changes = new ArrayList<>();
    private @Nullable WorkloadHeader header;

    private WorkloadFile() {}

    /** Reads and validates {@code file}. Any error is a {@link ConfigException} with the file, line and field. */
    public static Workload readWorkload(Path file) {
        WorkloadFile content = new WorkloadFile();
        JsonLinesReader.readLines(file, content::parseLine);
        if (content.header == null) {
            throw new ConfigException(
                    file + ": the file is empty; expected a " + WorkloadHeader.FORMAT + " header line");
        }
        for (WorkloadControl control : content.header.controls()) {
            if (control.change() != null && !content.validator.hasChange(control.change())) {
                throw new ConfigException(file + ": controls of the header line must name changes of the workload, got "
                        + control.change());
            }
        }
        return new Workload(content.header, content.changes);
    }

    public static void writeWorkload(Workload workload, Path file) throws IOException {
        try (JsonLinesWriter writer = JsonLinesWriter.createFile(file)) {
            writeWorkload(workload, writer);
        }
    }

    public static void writeWorkload(Workload workload, JsonLinesWriter writer) {
        writer.writeLine(MAPPER.valueToTree(workload.header()));
        workload.changes().forEach(change -> writer.writeLine(MAPPER.valueToTree(change)));
    }

    private void parseLine(String line) throws JsonProcessingException {
        if (header == null) {
            header = MAPPER.readValue(line, WorkloadHeader.class);
        } else {
            WorkloadChange change = MAPPER.readValue(line, WorkloadChange.class);
            validator.addChange(change);
            changes.add(change);
        }
    }
}
