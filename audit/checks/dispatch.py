"""P6 and the cancellations of P5."""

from collections import Counter

from audit.checks.history import FINAL_TYPES, History
from audit.checks.promises import Cases, Promise
from audit.record import Json


def check_releases(history: History) -> Cases:
    funded, finished = (
        Counter(event["build"] for event in history.select_events(name)) for name in ("build_funded", "build_finished")
    )
    for build in funded | finished:
        evidence = f"{build} was funded {funded[build]} times and released {finished[build]} times"
        yield Promise.NO_LEAK, funded[build] == finished[build] == 1, evidence


def check_starts(history: History) -> Cases:
    for runs in (history.runs, history.record.executions):
        for build, start_count in Counter(run["build"] for run in runs).items():
            run, funding = history.run_by_build.get(build), history.funded[build]
            is_funded = run is not None and all(run[key] == funding.get(key) for key in ("session", "worker"))
            yield Promise.ONE_START, start_count == 1 and is_funded, f"{build} started {start_count} times: {funding}"


def get_path_key(build: Json) -> tuple[object, ...]:
    return build.get("head"), build["kind"], set(build["assumes_landed"]), set(build["assumes_not_landed"])


def check_running_builds(history: History) -> Cases:
    """Replays the builds that are not cancelling, and removes each assumption once it has held."""
    running: dict[str, Json] = {}
    for event in history.events:
        if event["type"] == "build_funded":
            duplicates = [build for build, other in running.items() if get_path_key(other) == get_path_key(event)]
            yield Promise.NO_DUPLICATE, not duplicates, (duplicates, event)
            running[event["build"]] = dict(event)
        elif event["type"] in ("build_cancel_requested", "build_finished"):
            running.pop(event["build"], None)
        elif event["type"] in (*FINAL_TYPES, "change_held"):
            refuted_key = "assumes_not_landed" if event["type"] == "change_landed" else "assumes_landed"
            for build, funding in running.items():
                if event["change"] in (funding.get("head"), *funding[refuted_key]):
                    end_s = min(history.cancel_requested[build]["time_s"], history.finished[build]["time_s"])
                    yield Promise.REFUTED, end_s == event["time_s"], (build, end_s, event)
                for key in ("assumes_landed", "assumes_not_landed"):
                    funding[key] = [change for change in funding[key] if change != event["change"]]


CHECKS = [check_releases, check_starts, check_running_builds]
