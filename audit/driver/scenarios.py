"""The clients, faults and settings of each scenario."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from audit.driver.common_load import read_state, send_forbidden_requests
from audit.driver.context import Context
from audit.driver.control_load import change_urgency, operate_controls
from audit.driver.coordinator_faults import (
    COORDINATOR_FAULTS,
    LEADER_FAULTS,
    MINORITY_FAULTS,
    PUSH_FAULTS,
)
from audit.driver.credential_load import remove_user, reuse_signed_out_sessions
from audit.driver.git_load import submit_branches, submit_invalid_graphs
from audit.driver.incidents import BUILD_FAULTS, submit_with_incidents
from audit.driver.jobs import (
    TOKEN_FAULTS,
    configure_launcher,
    configure_platforms,
    run_ci_system,
)
from audit.driver.limit_load import (
    LIMIT_SETTINGS,
    repeat_accepted_submissions,
    submit_bursts,
    submit_large_changes,
)
from audit.driver.link_faults import LINK_FAULTS
from audit.driver.membership_faults import DEAD_COORDINATOR_FAULTS, MEMBERSHIP_CHANGES
from audit.driver.mirror_faults import COORDINATOR_MIRROR_FAULTS, WORKER_MIRROR_FAULTS
from audit.driver.network_faults import COORDINATOR_PARTITIONS, WORKER_PARTITIONS
from audit.driver.pull_requests import open_pull_requests, pause_code_host
from audit.driver.queues.faults import GROUP_PUSH_FAULTS
from audit.driver.queues.phases import (
    FLAKY_AUTHORS,
    HOST_RESTORE_PHASES,
    Phase,
    add_queues,
    create_fault_phase,
    create_further_repository,
    disable_groups,
    restore_cluster,
    run_authors,
    upgrade_with_pull_requests,
)
from audit.driver.remote_faults import REMOTE_FAULTS
from audit.driver.required_jobs import (
    configure_required_jobs,
    require_job_temporarily,
    stop_platform,
    submit_platform_defects,
)
from audit.driver.restore import create_backups
from audit.driver.rotation import rotate_secret
from audit.driver.shadow import merge_pull_requests
from audit.driver.simulated_load import (
    read_filtered_lists,
    submit_batches,
    submit_simulated_changes,
    submit_suspects,
    submit_with_command_line,
)
from audit.driver.tasks import Task
from audit.driver.upgrade import RELEASE_COMMITS, upgrade_cluster
from audit.driver.worker_faults import WORKER_FAULTS
from audit.record import Json

COMMON_CLIENTS: list[Task] = [operate_controls, partial(change_urgency, 15), send_forbidden_requests, *[read_state] * 9]
CLIENTS_BY_MODE: dict[str, list[Task]] = {
    "simulated": [submit_with_command_line, *[submit_simulated_changes] * 10, submit_batches, read_filtered_lists],
    "git": [submit_branches] * 5,
}


@dataclass(frozen=True)
class Scenario:
    clients: Sequence[Task]
    faults_by_scope: dict[str, Sequence[Task]]
    extra_tasks: Sequence[Task] = ()
    min_load_s: int = 120
    coordinator_count: int = 3
    # By default, that of the mode.
    budget: int | None = None
    settings: Json = field(default_factory=dict)
    has_proxies: bool = False
    has_code_host: bool = False
    is_shadow: bool = False
    previous_release: str = ""
    configure_cluster: Callable[[Context], None] | None = None
    # Tasks that run until the queue is idle.
    services: Sequence[Task] = ()
    # The steps of a scenario with several queues, which replace its clients and faults.
    phases: Sequence[Phase] = ()


def create_queue_scenarios() -> dict[str, Scenario]:
    # So few slots that a burst forms groups.
    create_scenario = partial(
        Scenario, [], {}, budget=4, has_code_host=True, configure_cluster=create_further_repository
    )
    crashes = create_fault_phase(coordinators=[*COORDINATOR_FAULTS, *GROUP_PUSH_FAULTS], workers=WORKER_FAULTS)
    partitions = create_fault_phase(coordinators=COORDINATOR_PARTITIONS, workers=WORKER_PARTITIONS)
    failovers = create_fault_phase(coordinators=GROUP_PUSH_FAULTS)
    flakes = create_fault_phase(FLAKY_AUTHORS, coordinators=COORDINATOR_FAULTS, workers=WORKER_FAULTS)
    return {
        "queues-crashes": create_scenario(phases=[add_queues, crashes]),
        "queues-partitions": create_scenario(phases=[add_queues, partitions], has_proxies=True),
        "queues-rollback": create_scenario(phases=[add_queues, *HOST_RESTORE_PHASES, run_authors]),
        "queues-skipped-targets": create_scenario(phases=[add_queues, disable_groups, flakes], budget=8),
        "queues-upgrade-restore": create_scenario(
            phases=[upgrade_with_pull_requests, add_queues, run_authors, restore_cluster, failovers],
            previous_release=max(RELEASE_COMMITS),
        ),
    }


def create_scenarios(mode: str) -> dict[str, Scenario]:
    def select_for_git(*faults: Task) -> list[Task]:
        return list(faults) if mode == "git" else []

    clients = [*COMMON_CLIENTS, *CLIENTS_BY_MODE[mode]]
    remote_faults = {"remote": REMOTE_FAULTS} if mode == "git" else {}
    scenarios = {
        "crashes": Scenario(
            clients,
            {
                "workers": [*WORKER_FAULTS, *select_for_git(*WORKER_MIRROR_FAULTS)],
                "coordinators": [*COORDINATOR_FAULTS, *select_for_git(*PUSH_FAULTS, *COORDINATOR_MIRROR_FAULTS)],
                **remote_faults,
            },
            extra_tasks=[reuse_signed_out_sessions],
            min_load_s=210,
        ),
        "partitions": Scenario(
            clients,
            {"workers": [*WORKER_FAULTS, *WORKER_PARTITIONS], "coordinators": COORDINATOR_PARTITIONS, **remote_faults},
            extra_tasks=[reuse_signed_out_sessions],
            has_proxies=True,
        ),
        "five-coordinators": Scenario(
            clients,
            {
                "workers": [*WORKER_FAULTS, *WORKER_PARTITIONS],
                "coordinators": [
                    *COORDINATOR_FAULTS,
                    *MINORITY_FAULTS,
                    *DEAD_COORDINATOR_FAULTS[1:],
                    *COORDINATOR_PARTITIONS,
                    *select_for_git(*PUSH_FAULTS),
                ],
                **remote_faults,
            },
            coordinator_count=5,
            has_proxies=True,
        ),
        "restore": Scenario(
            # The record has no time for an exit status, so it cannot tell whether the restore discarded it.
            [client for client in clients if client is not submit_with_command_line],
            {"coordinators": LEADER_FAULTS},
            extra_tasks=[create_backups],
            min_load_s=45,
        ),
        **{
            f"upgrade-from-{release}": Scenario(
                # Landing is never paused.
                [client for client in clients if client is not operate_controls],
                {**remote_faults},
                extra_tasks=[upgrade_cluster],
                previous_release=release,
            )
            for release in RELEASE_COMMITS
        },
        "limits": Scenario(
            clients,
            {"workers": WORKER_FAULTS, "coordinators": LEADER_FAULTS},
            extra_tasks=[
                repeat_accepted_submissions,
                *([] if mode == "git" else [submit_bursts, submit_large_changes]),
            ],
            settings=LIMIT_SETTINGS[mode],
        ),
        "incidents": Scenario(
            clients if mode == "git" else [*COMMON_CLIENTS, *[submit_with_incidents] * 6],
            {"coordinators": LEADER_FAULTS, "workers": BUILD_FAULTS if mode == "git" else WORKER_FAULTS},
            extra_tasks=select_for_git(submit_invalid_graphs),
        ),
        "urgency": Scenario(
            [*clients, partial(change_urgency, 2)],
            {"coordinators": [*LEADER_FAULTS, *select_for_git(*PUSH_FAULTS)], **remote_faults},
        ),
        "membership": Scenario(
            clients,
            {"coordinators": [*DEAD_COORDINATOR_FAULTS, *MEMBERSHIP_CHANGES]},
            extra_tasks=[reuse_signed_out_sessions],
        ),
        "ci-jobs": Scenario(
            [*COMMON_CLIENTS, *[submit_branches if mode == "git" else submit_simulated_changes] * 2],
            {"coordinators": LEADER_FAULTS, "workers": TOKEN_FAULTS, "users": [remove_user]},
            configure_cluster=configure_launcher,
            services=[run_ci_system],
        ),
    }
    if mode == "git":
        scenarios |= create_queue_scenarios()
        scenarios["pull-requests"] = Scenario(
            [*COMMON_CLIENTS, *[open_pull_requests] * 4],
            {"coordinators": LEADER_FAULTS, "remote": [pause_code_host]},
            has_code_host=True,
        )
        scenarios["shadow"] = Scenario(
            [*[read_state] * 3, merge_pull_requests],
            {"coordinators": LEADER_FAULTS, "workers": WORKER_FAULTS, "remote": [pause_code_host]},
            has_code_host=True,
            is_shadow=True,
        )
        job_clients: list[Task] = [*COMMON_CLIENTS, *[submit_branches] * 2, submit_platform_defects]
        scenarios["required-jobs"] = Scenario(
            job_clients,
            {
                "coordinators": [*LEADER_FAULTS, *PUSH_FAULTS],
                "workers": [*WORKER_FAULTS, stop_platform],
                "remote": [require_job_temporarily],
            },
            configure_cluster=configure_required_jobs,
        )
        scenarios["restore-with-jobs"] = Scenario(
            job_clients,
            {"coordinators": LEADER_FAULTS, "remote": [require_job_temporarily]},
            extra_tasks=[create_backups],
            min_load_s=45,
            configure_cluster=configure_required_jobs,
        )
        scenarios["incidents-with-jobs"] = Scenario(
            job_clients,
            {"coordinators": [*LEADER_FAULTS, MEMBERSHIP_CHANGES[-1]], "workers": BUILD_FAULTS},
            configure_cluster=configure_required_jobs,
        )
        scenarios["ci-platforms"] = Scenario(
            job_clients,
            {"coordinators": LEADER_FAULTS, "remote": [require_job_temporarily, *REMOTE_FAULTS]},
            configure_cluster=configure_platforms,
            services=[run_ci_system],
        )
    else:
        scenarios["link-faults"] = Scenario(clients, {"coordinators": LINK_FAULTS}, has_proxies=True)
        scenarios["rotation"] = Scenario(
            clients, {"coordinators": [rotate_secret]}, extra_tasks=[reuse_signed_out_sessions]
        )
        scenarios["suspects"] = Scenario(
            # An urgent change may pass its prerequisite, and then rightly fails.
            [read_state, *[submit_simulated_changes] * 10, *[submit_suspects] * 3],
            {"coordinators": LEADER_FAULTS, "workers": WORKER_FAULTS},
        )
    return scenarios
