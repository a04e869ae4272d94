package io.mergeq.worker.command;

import io.mergeq.config.ConfigException;
import io.mergeq.config.shell.ShellScript;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.OutputLimitException;
import io.mergeq.git.landing.JobFile;
import java.util.List;
import java.util.Optional;

/**
 * A change that replaces or removes a required job, and edits no other file. If that job also fails without the change, its
 * failure says nothing about the change, and would keep the job's repair from landing.
 *
 * @param command the job's new command, unless the job is removed or moves to other workers or to the team's CI
 */
record JobRepair(Optional<String> command) {
    /** Returns why {@code job} cannot decide on a change, unless the tip of {@code commits} has repaired the file. */
    static Optional<String> findRefusal(Git git, BuildCommits commits, RequiredJob job) throws GitException {
        Optional<String> refusal = ShellScript.findJobRefusal(job.command());
        try {
            if (refusal.isPresent()) {
                JobFile.loadJobs(git, commits.tip(), pattern -> true);
            }
            return Optional.empty();
        } catch (ConfigException e) {
            return refusal;
        }
    }

    /** Returns the repair of {@code job} that the head of {@code commits} makes, if it is one. */
    static Optional<JobRepair> findRepair(Git git, BuildCommits commits, RequiredJob job) throws GitException {
        Optional<String> command;
        try {
            List<String> paths = git.withOutputLimit(BuildCommits.MAX_DIFF_BYTES)
                    .runCommand("diff-tree", "-r", "-z", "--name-only", commits.base(), commits.tip(), "--")
                    .splitFields();
            if (!paths.equals(List.of(JobFile.PATH))) {
                return Optional.empty();
            }
            command = JobFile.loadJobs(git, commits.tip(), pattern -> true).stream()
                    .filter(edited -> !edited.runsOnTeamCi()
                            && edited.name().equals(job.name())
                            && edited.labels().equals(job.labels()))
                    .map(RequiredJob::command)
                    .findFirst();
        } catch (ConfigException | OutputLimitException e) {
            return Optional.empty();
        }
        return command.equals(Optional.of(job.command())) ? Optional.empty() : Optional.of(new JobRepair(command));
    }
}
