package io.mergeq.planner.enumeration;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The joint outcomes of a dependency and the dependencies stacked on it, in which none lands without its parent. */
public final class StackOutcomes<T> implements OutcomeStream<T> {
    private final DependencyOutcomes<T> root;
    private final List<StackOutcomes<T>> children;
    private final OutcomeStream<T> childOutcomes;

    /** The scores enumerated so far: the outcomes in which the root lands, merged with the one in which it does not. */
    private final DoubleArrayList scores = new DoubleArrayList();

    private int notLandRank = Integer.MAX_VALUE;

    private StackOutcomes(DependencyOutcomes<T> root, List<StackOutcomes<T>> children) {
        this.root = root;
        this.children = children;
        this.childOutcomes = children.size() == 1 ? children.get(0) : new PathStream<>(children);
        // Stacks are built from the leaves, so computing the first two ranks now bounds the recursion depth by the
        // rank.
        enumerateThrough(1);
    }

    /**
     * Returns independent factors for {@code dependencies}: one per stack, and one per dependency outside any stack.
     *
     * @param dependencies in queue order, each with its land probability given that its parent lands
     * @param findParent returns the nearest stack ancestor among {@code dependencies}, or null
     */
    public static <T> List<OutcomeStream<T>> groupByStack(
            List<DependencyOutcomes<T>> dependencies, Function<T, @Nullable T> findParent) {
        List<OutcomeStream<T>> factors = new ArrayList<>(dependencies.size());
        Map<T, List<StackOutcomes<T>>> childrenByParent = new HashMap<>();
        for (int index = dependencies.size() - 1; index >= 0; index--) {
            DependencyOutcomes<T> outcomes = dependencies.get(index);
            T parent = findParent.apply(outcomes.getDependency());
            List<StackOutcomes<T>> children =
                    childrenByParent.isEmpty() ? null : childrenByParent.remove(outcomes.getDependency());
            if (parent != null) {
                childrenByParent
                        .computeIfAbsent(parent, unused -> new ArrayList<>())
                        .add(new StackOutcomes<>(outcomes, children == null ? List.of() : children));
            } else {
                factors.add(children == null ? outcomes : new StackOutcomes<>(outcomes, children));
            }
        }
        return factors;
    }

    @Override
    public double getScore(int rank) {
        enumerateThrough(rank);
        return scores.getDouble(rank);
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super T> consumer) {
        // A chain is walked in a loop, because it can be thousands of changes long.
        StackOutcomes<T> stack = this;
        int stackRank = rank;
        while (true) {
            stack.enumerateThrough(stackRank);
            if (stackRank == stack.notLandRank) {
                stack.forEachMember(consumer);
                return;
            }
            stackRank = stack.getChildRank(stackRank);
            if (stack.children.size() != 1) {
                stack.childOutcomes.forEachExcluded(stackRank, consumer);
                return;
            }
            stack = stack.children.get(0);
        }
    }

    private int getChildRank(int rank) {
        return rank > notLandRank ? rank - 1 : rank;
    }

    private void enumerateThrough(int rank) {
        for (int next = scores.size(); next <= rank; next++) {
            double score = root.getLandScore() + childOutcomes.getScore(getChildRank(next));
            if (notLandRank > next && root.getNotLandScore() > score) {
                notLandRank = next;
                score = root.getNotLandScore();
            }
            scores.add(score);
        }
    }

    private void forEachMember(Consumer<? super T> consumer) {
        Deque<StackOutcomes<T>> remaining = new ArrayDeque<>(List.of(this));
        for (StackOutcomes<T> stack = remaining.poll(); stack != null; stack = remaining.poll()) {
            consumer.accept(stack.root.getDependency());
            remaining.addAll(stack.children);
        }
    }
}
