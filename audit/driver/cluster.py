"""A loopback cluster whose nodes are child processes of the audit."""

import os
import re
import signal
import subprocess
from pathlib import Path

from audit.record import Record

COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
WORKERS = ["worker-1", "worker-2", "worker-3"]
# Shorter than the defaults, so that one run has many lease expiries and snapshots.
TIMINGS_S = {"lease_duration": 10, "lease_margin": 2, "suspicion_timeout": 3, "snapshot_interval": 10}
PAST_LEASE_S = TIMINGS_S["lease_duration"] + TIMINGS_S["lease_margin"] + 3


class Cluster:
    def __init__(self, executable: Path, directory: Path, record: Record) -> None:
        self.directory = directory
        self._executable = executable
        self._record = record
        self._environment = {**os.environ, "MERGEQ_OWNER_PID": str(os.getpid())}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(argument) for argument in (self._executable, *arguments)]
        return subprocess.run(command, env=self._environment, capture_output=True, text=True, timeout=600)

    def create_configuration(self, flags: list[object]) -> None:
        for arguments in (["up", "--workers", len(WORKERS), *flags], ["add-user", "guest"], ["down"]):
            result = self.run_command("cluster", *arguments, "--data-dir", self.directory)
            if result.returncode:
                raise RuntimeError(f"mergeq cluster {arguments[0]} exited with {result.returncode}: {result.stderr}")
        for name in COORDINATORS:
            path = self.directory / name / "coordinator.yaml"
            text = path.read_text()
            for key, seconds in TIMINGS_S.items():
                text, match_count = re.subn(rf"{key}: \S+", f"{key}: {seconds}s", text)
                if match_count != 1:
                    raise RuntimeError(f"{path} has {match_count} fields named {key}, expected 1")
            path.write_text(text)

    def read_addresses(self) -> list[str]:
        return re.findall(r"http://(\S+)", (self.directory / "client.yaml").read_text())

    def read_token(self, client_file: str) -> str:
        return re.findall(r"token: (\S+)", (self.directory / client_file).read_text())[0]

    def start_nodes(self, *names: str) -> None:
        for name in names:
            role = name.split("-")[0]
            with (self.directory / name / "console.log").open("ab") as log:
                command = [str(self._executable), role, "--config", str(self.directory / name / f"{role}.yaml")]
                # In the audit's process group, a paused node would get SIGHUP when the invoking shell exits.
                self._processes[name] = subprocess.Popen(
                    command, env=self._environment, stdout=log, stderr=log, start_new_session=True
                )

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            self._processes[name].send_signal(signal_number)

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        for name in names:
            if (exit_status := self._processes[name].poll()) is not None:
                self._record.liveness_errors.append(f"{name} exited by itself with status {exit_status}")
        self.signal_nodes(signal_number, *names)
        for name in names:
            self._processes[name].wait(timeout=60)
            del self._processes[name]

    def stop_all_nodes(self) -> None:
        self.stop_nodes(*self._processes)
