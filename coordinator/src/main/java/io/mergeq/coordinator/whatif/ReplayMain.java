package io.mergeq.coordinator.whatif;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.collect.ImmutableList;
import io.mergeq.api.ApiJson;
import io.mergeq.api.WhatIfReport;
import io.mergeq.simulator.whatif.HistoryReplay;
import io.mergeq.simulator.whatif.RecordedChange;
import io.mergeq.simulator.whatif.RecordedCluster;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The process of one replay. Its arguments are the budgets. It reads a {@link RecordedCluster} and then each {@link RecordedChange} as JSON from
 * standard input, and prints a {@link WhatIfReport} as one line at each step of progress. It ends with its parent.
 */
public final class ReplayMain {
    private ReplayMain() {}

    public static void main(String[] arguments) throws IOException {
        var unused = ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1));
        PrintStream output = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        Consumer<WhatIfReport> printer = report -> output.println(ApiJson.formatJson(report));
        try {
            printer.accept(readReplay()
                    .replayBudgets(Stream.of(arguments).map(Integer::valueOf).toList(), printer));
        } catch (HistoryReplay.RefusalException e) {
            printer.accept(WhatIfReport.createRefusal(String.valueOf(e.getMessage())));
        }
    }

    private static HistoryReplay readReplay() throws IOException {
        try (JsonParser parser = ApiJson.MAPPER.createParser(System.in)) {
            RecordedCluster cluster = parser.readValueAs(RecordedCluster.class);
            return new HistoryReplay(cluster, ImmutableList.copyOf(parser.readValuesAs(RecordedChange.class)));
        }
    }
}
