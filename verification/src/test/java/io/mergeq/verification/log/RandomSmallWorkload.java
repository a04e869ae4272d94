package io.mergeq.verification.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * The records of a workload file for one to four workers with one slot each. It combines bursts, defects, conflicts,
 * undeclared prerequisites, stacks, low priority, urgency and a fault, each at a rate that its seed chooses.
 */
final class RandomSmallWorkload {
    private static final double BUILD_S = 600;

    private final long seed;
    private final SplittableRandom random;

    RandomSmallWorkload(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    static Map<String, Object> createHeader(long seed, int budget) {
        return new HashMap<>(Map.of(
                "format",
                "workload/1",
                "name",
                "small",
                "seed",
                seed,
                "budget",
                budget,
                "cancel_delay_s",
                5,
                "warmup_s",
                0,
                "report_failed_targets",
                true,
                "worker_slots",
                1));
    }

    static Map<String, Object> createChange(
            int index, double submitS, List<String> targets, Map<String, Object> simulation) {
        return new HashMap<>(Map.of(
                "id",
                "c" + index,
                "submit_s",
                submitS,
                "author",
                "author" + index % 8,
                "lines_changed",
                20,
                "targets",
                targets,
                "simulation",
                simulation));
    }

    List<Map<String, Object>> generateRecords() {
        int budget = random.nextInt(1, 5);
        int targetCount = (int) chooseValue(1, 2, 6, 20);
        double gapS = chooseValue(1, 0.3 * BUILD_S / budget, BUILD_S / budget);
        double defectRate = chooseValue(0, 0.1, 0.4);
        double conflictRate = chooseValue(0, 0.1, 0.3);
        double prerequisiteRate = chooseValue(0, 0.1, 0.3);
        double stackRate = chooseValue(0, 0.2, 0.6);
        double lowRate = chooseValue(0, 0.2, 0.7);
        double urgentRate = chooseValue(0, 0, 0.15);
        Map<String, Object> header = createHeader(seed, budget);
        List<Map<String, Object>> records = new ArrayList<>(List.of(header));
        List<Map<String, Object>> controls = new ArrayList<>();
        List<TreeSet<String>> targetSets = new ArrayList<>();
        int changeCount = random.nextInt(12, 48);
        for (int index = 0; index < changeCount; index++) {
            TreeSet<String> targets = new TreeSet<>(List.of("t" + random.nextInt(targetCount)));
            int parentIndex = index > 0 && random.nextDouble() < stackRate ? chooseRecentIndex(index, 4) : -1;
            if (parentIndex >= 0) {
                targets.addAll(targetSets.get(parentIndex));
            }
            List<Map<String, String>> defects = new ArrayList<>();
            if (random.nextDouble() < defectRate) {
                defects.add(Map.of("target", targets.first()));
            }
            for (String relation : index == 0 ? List.<String>of() : List.of("with", "without")) {
                int otherIndex = chooseRecentIndex(index, 8);
                if (random.nextDouble() < (relation.equals("with") ? conflictRate : prerequisiteRate)) {
                    String target = targetSets.get(otherIndex).first();
                    targets.add(target);
                    defects.add(Map.of("target", target, relation, "c" + otherIndex));
                }
            }
            targetSets.add(targets);
            Map<String, Object> change = createChange(
                    index,
                    index * gapS,
                    List.copyOf(targets),
                    Map.of("duration_s", BUILD_S * random.nextDouble(0.8, 1.2), "defects", defects));
            if (parentIndex >= 0) {
                change.put("parent", "c" + parentIndex);
            }
            if (random.nextDouble() < lowRate) {
                change.put("priority", "low");
            }
            if (random.nextDouble() < urgentRate) {
                double timeS = index * gapS + random.nextDouble(1, 10 * BUILD_S);
                controls.add(Map.of("time_s", timeS, "type", "urgent", "change", "c" + index));
            }
            records.add(change);
        }
        controls.sort(Comparator.comparing(control -> (Double) control.get("time_s")));
        header.put("controls", controls);
        header.put("report_failed_targets", random.nextBoolean());
        if (random.nextInt(4) == 0) {
            double startS = random.nextDouble(changeCount * gapS + BUILD_S);
            header.put("incidents", List.of(Map.of("start_s", startS, "end_s", startS + 10 * BUILD_S, "target", "t0")));
        }
        return records;
    }

    private double chooseValue(double... values) {
        return values[random.nextInt(values.length)];
    }

    private int chooseRecentIndex(int index, int maxDistance) {
        return random.nextInt(Math.max(0, index - maxDistance), index);
    }
}
