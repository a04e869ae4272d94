"""The clients, faults and settings of each scenario."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from audit.driver.common_load import operate_controls, read_state, send_forbidden_requests
from audit.driver.coordinator_faults import COORDINATOR_FAULTS, LEADER_FAULTS, MINORITY_FAULTS, PUSH_FAULTS
from audit.driver.git_load import submit_branches
from audit.driver.limit_load import LIMIT_SETTINGS, repeat_accepted_submissions, submit_bursts, submit_large_changes
from audit.driver.mirror_faults import COORDINATOR_MIRROR_FAULTS, WORKER_MIRROR_FAULTS
from audit.driver.network_faults import COORDINATOR_PARTITIONS, WORKER_PARTITIONS
from audit.driver.remote_faults import REMOTE_FAULTS
from audit.driver.restore import create_backups
from audit.driver.simulated_load import (
    read_filtered_lists,
    submit_batches,
    submit_simulated_changes,
    submit_with_command_line,
)
from audit.driver.tasks import Task
from audit.driver.upgrade import upgrade_cluster
from audit.driver.worker_faults import WORKER_FAULTS
from audit.record import Json

COMMON_CLIENTS: list[Task] = [operate_controls, send_forbidden_requests, *[read_state] * 9]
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
    settings: Json = field(default_factory=dict)
    has_proxies: bool = False


def create_scenarios(mode: str) -> dict[str, Scenario]:
    def select_for_git(*faults: Task) -> list[Task]:
        return list(faults) if mode == "git" else []

    clients = CLIENTS_BY_MODE[mode]
    remote_faults = {"remote": REMOTE_FAULTS} if mode == "git" else {}
    return {
        "crashes": Scenario(
            clients,
            {
                "workers": [*WORKER_FAULTS, *select_for_git(*WORKER_MIRROR_FAULTS)],
                "coordinators": [*COORDINATOR_FAULTS, *select_for_git(*PUSH_FAULTS, *COORDINATOR_MIRROR_FAULTS)],
                **remote_faults,
            },
            min_load_s=210,
        ),
        "partitions": Scenario(
            clients,
            {"workers": [*WORKER_FAULTS, *WORKER_PARTITIONS], "coordinators": COORDINATOR_PARTITIONS, **remote_faults},
            has_proxies=True,
        ),
        "five-coordinators": Scenario(
            clients,
            {
                "workers": [*WORKER_FAULTS, *WORKER_PARTITIONS],
                "coordinators": [
                    *COORDINATOR_FAULTS,
                    *MINORITY_FAULTS,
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
        "upgrade": Scenario(clients, {**remote_faults}, extra_tasks=[upgrade_cluster]),
        "limits": Scenario(
            clients,
            {"workers": WORKER_FAULTS, "coordinators": LEADER_FAULTS},
            extra_tasks=[
                repeat_accepted_submissions,
                *([] if mode == "git" else [submit_bursts, submit_large_changes]),
            ],
            settings=LIMIT_SETTINGS[mode],
        ),
    }
