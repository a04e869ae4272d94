package io.mergeq.config;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/**
 * Applies the difference between two {@link YamlDocument}s to a parsed file. A value that is equal in both keeps its node, and
 * so its text and comments: {@code ~/data} must mean the home directory of the node, not that of the operator.
 *
 * @param directory the directory of the file
 */
record YamlPatch(Yaml yaml, Path directory) {
    void applyDifference(MappingNode mapping, YamlDocument before, YamlDocument after) {
        List<NodeTuple> fields = mapping.getValue();
        Set<String> keys = new LinkedHashSet<>(after.getFields().keySet());
        keys.addAll(before.getFields().keySet());
        for (String key : keys) {
            Object oldValue = before.getFields().get(key);
            Object newValue = after.getFields().get(key);
            int index = findIndex(
                    fields,
                    field -> field.getKeyNode() instanceof ScalarNode name
                            && name.getValue().equals(key));
            if (newValue == null) {
                if (index >= 0) {
                    fields.remove(index);
                }
            } else if (oldValue == null || !areEqual(oldValue, newValue)) {
                if (index < 0) {
                    fields.add(new NodeTuple(yaml.represent(key), createNode(newValue)));
                } else {
                    NodeTuple field = fields.get(index);
                    fields.set(
                            index,
                            new NodeTuple(field.getKeyNode(), updateNode(field.getValueNode(), oldValue, newValue)));
                }
            }
        }
    }

    private Node updateNode(Node node, @Nullable Object oldValue, Object newValue) {
        if (node instanceof MappingNode mapping && newValue instanceof YamlDocument section) {
            applyDifference(
                    mapping, oldValue instanceof YamlDocument oldSection ? oldSection : new YamlDocument(), section);
            return mapping;
        }
        if (node instanceof SequenceNode sequence && newValue instanceof List<?> newElements) {
            List<?> oldElements = oldValue instanceof List<?> list ? list : List.of();
            List<Node> elements = newElements.stream()
                    .map(element -> findOrCreateElement(sequence, oldElements, element))
                    .toList();
            sequence.getValue().clear();
            sequence.getValue().addAll(elements);
            return sequence;
        }
        Node replacement = createNode(newValue);
        if (replacement instanceof ScalarNode) {
            replacement.setInLineComments(node.getInLineComments());
        }
        return replacement;
    }

    /** Only lists of paths and sections are known to have the order of the file. */
    private Node findOrCreateElement(SequenceNode sequence, List<?> oldElements, Object element) {
        int index = findIndex(oldElements, oldElement -> areEqual(oldElement, element));
        if (index >= 0 && (element instanceof Path || element instanceof YamlDocument)) {
            return sequence.getValue().get(index);
        }
        Node created = createNode(element);
        return sequence.getValue().stream()
                .filter(node -> node instanceof ScalarNode scalar
                        && created instanceof ScalarNode expected
                        && scalar.getValue().equals(expected.getValue()))
                .findFirst()
                .orElse(created);
    }

    private boolean areEqual(Object first, Object second) {
        return YamlDocument.convertValue(first, directory).equals(YamlDocument.convertValue(second, directory));
    }

    private Node createNode(Object value) {
        return yaml.represent(YamlDocument.convertValue(value, directory));
    }

    private static <T> int findIndex(List<T> elements, Predicate<T> matcher) {
        return IntStream.range(0, elements.size())
                .filter(index -> matcher.test(elements.get(index)))
                .findFirst()
                .orElse(-1);
    }
}
