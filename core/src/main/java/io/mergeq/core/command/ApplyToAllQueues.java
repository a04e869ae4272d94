package io.mergeq.core.command;

import java.util.List;

/**
 * Like {@link Command.ApplyControl}, for a pause or a resume of all queues. It takes effect in each of them or in none.
 *
 * @param control a {@link Control.PauseLanding} or a {@link Control.ResumeLanding} with {@code allQueues}
 * @param repositories unless empty, the only repositories whose queues the actor may control
 */
public record ApplyToAllQueues(Control control, long observedVersion, List<String> repositories)
        implements Command.OperatorCommand {
    public ApplyToAllQueues {
        repositories = List.copyOf(repositories);
    }

    @Override
    public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
        visitor.visit(this);
    }
}
