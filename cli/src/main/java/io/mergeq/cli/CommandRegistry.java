package io.mergeq.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine;

/** The top-level commands. Classes are named as text, so that running one command loads no other. */
final class CommandRegistry {
    /** Maps a command's name to its class, relative to this package, in the order that help lists them. */
    private static final Map<String, String> CLASS_NAMES = new LinkedHashMap<>();

    static {
        // Clusters and nodes
        CLASS_NAMES.put("demo", "demo.DemoCommand");
        CLASS_NAMES.put("cluster", "cluster.ClusterCommand");
        CLASS_NAMES.put("connect", "cluster.ConnectCommand");
        CLASS_NAMES.put("disconnect", "cluster.DisconnectCommand");
        CLASS_NAMES.put("coordinator", "node.CoordinatorCommand");
        CLASS_NAMES.put("worker", "node.WorkerCommand");
        CLASS_NAMES.put("job", "node.JobCommand");
        CLASS_NAMES.put("backup", "cluster.BackupCommand");
        CLASS_NAMES.put("restore", "cluster.RestoreCommand");

        // Clients
        CLASS_NAMES.put("login", "client.LoginCommand");
        CLASS_NAMES.put("submit", "client.SubmitCommand");
        CLASS_NAMES.put("status", "client.StatusCommand");
        CLASS_NAMES.put("explain", "client.ExplainCommand");
        CLASS_NAMES.put("list", "client.ListCommand");
        CLASS_NAMES.put("statistics", "client.StatisticsCommand");
        CLASS_NAMES.put("tests", "client.TestsCommand");
        CLASS_NAMES.put("shadow-report", "client.ShadowReportCommand");
        CLASS_NAMES.put("web", "client.WebCommand");
        CLASS_NAMES.put("logs", "client.LogsCommand");
        CLASS_NAMES.put("cancel", "client.CancelCommand");
        CLASS_NAMES.put("confirm", "client.ConfirmCommand");
        CLASS_NAMES.put("ci", "client.CiCommand");
        CLASS_NAMES.put("replay", "replay.ReplayCommand");

        // Verification
        CLASS_NAMES.put("verify", "verify.VerifyCommand");

        // Operation
        CLASS_NAMES.put("queue", "client.QueueCommand");
        CLASS_NAMES.put("pause", "client.PauseCommand");
        CLASS_NAMES.put("resume", "client.ResumeCommand");
        CLASS_NAMES.put("freeze", "client.FreezeCommand");
        CLASS_NAMES.put("budget", "client.BudgetCommand");
        CLASS_NAMES.put("urgent", "client.UrgentCommand");
        CLASS_NAMES.put("revert", "client.RevertCommand");
        CLASS_NAMES.put("quarantine", "client.QuarantineCommand");
        CLASS_NAMES.put("rollback", "client.RollbackCommand");
        CLASS_NAMES.put("drain", "client.DrainCommand");
        CLASS_NAMES.put("undrain", "client.UndrainCommand");
        CLASS_NAMES.put("workers", "client.WorkersCommand");
        CLASS_NAMES.put("controls", "client.ControlsCommand");
        CLASS_NAMES.put("events", "client.EventsCommand");
        CLASS_NAMES.put("notifications", "client.NotificationsCommand");

        // Simulation
        CLASS_NAMES.put("simulate", "simulation.SimulateCommand");
        CLASS_NAMES.put("workload", "simulation.WorkloadCommand");

        CLASS_NAMES.put("completion", "CompletionCommand");
        CLASS_NAMES.put("help", "HelpCommand");
    }

    private CommandRegistry() {}

    static boolean isClientCommand(String name) {
        return CLASS_NAMES.getOrDefault(name, "").startsWith("client.");
    }

    /** Adds the command called {@code name} to {@code root}, or every command if there is none, for help and suggestions. */
    static void addCommands(CommandLine root, String name) {
        for (String selected : CLASS_NAMES.containsKey(name) ? Set.of(name) : CLASS_NAMES.keySet()) {
            String className = CommandRegistry.class.getPackageName() + "." + CLASS_NAMES.get(selected);
            try {
                root.addSubcommand(selected, new CommandLine(Class.forName(className)));
            } catch (ClassNotFoundException e) {
                throw new IllegalStateException(
                        "command '" + selected + "' is registered with the missing class " + className, e);
            }
        }
    }
}
