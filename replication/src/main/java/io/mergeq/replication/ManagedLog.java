package io.mergeq.replication;

/** A {@link ReplicatedLog} whose members an operator can change. */
public interface ManagedLog<C> extends ReplicatedLog<C> {
    MembershipService getMembershipService();

    /** Replaces the initial {@link Remotes#NONE}. */
    void setRemotes(Remotes remotes);
}
