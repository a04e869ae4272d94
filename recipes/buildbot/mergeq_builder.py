"""Adds mergeq's jobs to a Buildbot master. Import it from master.cfg."""

from typing import Any

from buildbot.plugins import schedulers, steps, util


def has_labels(builder: Any, candidate: Any, request: Any) -> bool:
    """Returns whether the worker of `candidate` has every label that `request` needs."""
    labels = candidate.worker.properties.getProperty("mergeq_labels", "default").split(",")
    return set(request.properties.getProperty("labels", "default").split(",")) <= {"default", *labels}


def add_mergeq_builder(config: dict[str, Any], worker_names: list[str], job_config_file: str, program: str = "mergeq") -> None:
    """Adds the builder and the force scheduler `mergeq` to `config`, the master's BuildmasterConfig.

    `job_config_file` and `program` are paths on the Buildbot workers. The property `mergeq_labels` of a Buildbot worker
    lists its labels for required jobs, separated by commas.
    """
    job = steps.ShellCommand(
        name="mergeq job",
        command=[program, "job", "--config", job_config_file, "--data-dir", "data", "--url", util.URLForBuild]
        + ["--label", util.Property("mergeq_labels", default="default")],
        env={"MERGEQ_TICKET": util.Property("ticket")},
        logEnviron=False,
        # A build's output goes to mergeq, which also enforces its timeout.
        timeout=None,
        sigtermTime=10,
    )
    config.setdefault("builders", []).append(
        # Each request has its own ticket, so none may be merged with another.
        util.BuilderConfig(
            name="mergeq", workernames=worker_names, factory=util.BuildFactory([job]), collapseRequests=False, canStartBuild=has_labels
        )
    )
    config.setdefault("schedulers", []).append(
        schedulers.ForceScheduler(
            name="mergeq",
            builderNames=["mergeq"],
            properties=[util.StringParameter(name="ticket", required=True), util.StringParameter(name="labels", default="default")],
        )
    )
