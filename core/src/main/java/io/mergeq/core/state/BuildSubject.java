package io.mergeq.core.state;

import io.mergeq.core.model.TargetSet;
import java.util.List;

/** What a build tests. */
public sealed interface BuildSubject {
    /** Returns the targets to build, sorted and distinct, or {@code *} alone. */
    List<String> getTargets();

    /** Returns the changes that the build can land or give evidence on, in queue order. */
    List<PendingChange> members();

    /** One or more changes on top of the mainline and their dependencies. The last one is the head. */
    record Changes(List<PendingChange> members) implements BuildSubject {
        public Changes {
            members = List.copyOf(members);
        }

        @Override
        public List<String> getTargets() {
            if (members.size() == 1) {
                return members.get(0).getSpec().targets();
            }
            TargetSet targets = new TargetSet();
            members.forEach(member -> targets.addAll(member.getSpec().targets()));
            return targets.toList();
        }
    }

    /** The mainline alone, as a {@link BuildKind#MAINLINE_CHECK} builds it. */
    record Mainline(List<String> targets) implements BuildSubject {
        public Mainline {
            targets = TargetSet.of(targets).toList();
        }

        @Override
        public List<String> getTargets() {
            return targets;
        }

        @Override
        public List<PendingChange> members() {
            return List.of();
        }
    }
}
