package io.mergeq.config;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The names by which required jobs select workers. */
public final class Labels {
    /** The labels of a worker that has no others. Only a worker of a release without required jobs has none. */
    public static final List<String> DEFAULT = List.of("default");

    private Labels() {}

    /** Returns {@code labels} sorted and distinct, or {@link #DEFAULT} if there are none. */
    public static List<String> normalizeLabels(List<String> labels) {
        return labels.isEmpty() ? DEFAULT : List.copyOf(new TreeSet<>(labels));
    }

    static List<String> readField(YamlSection section) {
        return normalizeLabels(section.findList("labels", Values::parseName));
    }

    /** Parses labels that are separated by commas. */
    static List<String> parseList(String text) {
        return normalizeLabels(Stream.of(text.split(",", -1))
                .map(String::strip)
                .map(Values::parseName)
                .toList());
    }
}
