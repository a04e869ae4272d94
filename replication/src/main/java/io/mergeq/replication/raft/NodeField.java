package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.reflect.Field;
import java.util.Objects;
import org.apache.commons.lang3.reflect.FieldUtils;

/** The private fields of SOFAJRaft's node that this package uses. */
enum NodeField {
    BALLOT_BOX("ballotBox"),
    CONFIGURATION("conf"),
    CURRENT_TERM("currTerm"),
    LAST_LEADER_CONTACT_MS("lastLeaderTimestamp"),
    LOG_MANAGER("logManager"),
    REPLICATOR_GROUP("replicatorGroup"),
    SNAPSHOT_EXECUTOR("snapshotExecutor");

    @SuppressWarnings("ImmutableEnumChecker") // It is never modified after its construction.
    private final Field field;

    NodeField(String name) {
        field = Objects.requireNonNull(FieldUtils.getDeclaredField(NodeImpl.class, name, true), name);
    }

    Object readValue(NodeImpl node) {
        try {
            return field.get(node);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot read " + field, e);
        }
    }

    void writeValue(NodeImpl node, Object value) {
        try {
            field.set(node, value);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot write " + field, e);
        }
    }
}
