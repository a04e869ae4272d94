"""Submitters of simulated changes."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

from audit.driver.common_load import cancel_change, choose_targets, create_id
from audit.driver.context import Context
from audit.record import Json

TARGETS = [f"t{index}" for index in range(300)]
AUTHORS = [f"author-{index}" for index in range(12)]


def create_submission(random: Random, previous: Json | None) -> Json:
    targets = choose_targets(random, TARGETS)
    simulation: Json = {"duration_s": 14 if random.random() < 0.02 else round(random.uniform(0.2, 1.5), 2)}
    body = {"id": create_id(random), "title": "original", "targets": targets, "simulation": simulation}
    body["author"] = random.choice(AUTHORS)
    kind = random.choices(["plain", "defect", "flake", "stack", "conflict"], [65, 8, 5, 15, 7])[0]
    if kind == "defect":
        simulation["defects"] = [{"target": targets[0]}]
    elif kind == "flake":
        simulation["flake_probability"] = 0.3
    elif kind != "plain" and previous:
        body["targets"] = sorted({*targets, previous["targets"][0]})
        if kind == "stack":
            body["parent"] = previous["id"]
        else:
            simulation["defects"] = [{"target": previous["targets"][0], "with": previous["id"]}]
    return body


def submit_simulated_changes(context: Context, random: Random) -> None:
    def submit_change(submission: Json) -> None:
        context.client.send_with_retries("submit", "/v1/changes", submission, submission["id"])

    body = None
    with ThreadPoolExecutor(3) as executor:
        while not context.load_ended.wait(random.uniform(0, 1.2)):
            body = create_submission(random, body)
            # Concurrent requests with one id go to different coordinators.
            variants = [body, {**body, "title": "other"}, {**body, "targets": body["targets"][::-1]}]
            list(executor.map(submit_change, random.sample(variants, 3) if random.random() < 0.2 else [body]))
            if random.random() < 0.15:
                cancel_change(context, body["id"], min(2, body["simulation"]["duration_s"]) + random.uniform(-0.1, 0.1))


def submit_suspects(context: Context, random: Random) -> None:
    """Submits groups on one target: a slow change whose builds often fail, one that needs it, and fast valid ones."""
    while not context.load_ended.wait(random.uniform(1, 4)):
        target, suspect = create_id(random, "target"), create_id(random, "suspect")
        cause = random.choice([{"flake_probability": 0.5}, {"defects": [{"target": target}]}])
        dependent = {"duration_s": random.uniform(0.3, 3), "defects": [{"target": target, "without": suspect}]}
        simulations = {suspect: {"duration_s": random.uniform(2, 5), **cause}, create_id(random): dependent}
        simulations |= {create_id(random): {"duration_s": 0.3} for _ in range(2)}
        for change, simulation in simulations.items():
            body = {"id": change, "targets": [target], "simulation": simulation}
            context.client.send_with_retries("submit", "/v1/changes", body, change)


def submit_batches(context: Context, random: Random) -> None:
    """A request's subject is the id of its one unacceptable change, if it has one."""
    accepted: list[Json] = []
    while not context.load_ended.wait(random.uniform(1, 4)):
        changes = [create_submission(random, None)]
        for _ in range(random.randint(1, 5)):
            changes.append(create_submission(random, changes[-1]))
        extra_changes = [
            {**create_submission(random, None), "parent": "never-submitted"},
            {**create_submission(random, None), "targets": [" "]},
            *({**change, "title": "other"} for change in accepted[-1:]),
        ]
        first_change, subject = changes[0], ""
        if random.random() < 0.5:
            extra_change = random.choice(extra_changes)
            changes.insert(random.randint(0, len(changes)), extra_change)
            subject = extra_change["id"]
        request = context.client.send_with_retries("submit_batch", "/v1/change-batches", {"changes": changes}, subject)
        if request["status"] == 200:
            accepted.append(first_change)


def read_filtered_lists(context: Context, random: Random) -> None:
    while not context.load_ended.wait(0.05):
        author, target = f"author={random.choice(AUTHORS)}", f"target={random.choice(TARGETS[:6])}"
        state = f"state={random.choice(['pending', 'landed', 'failed', 'cancelled'])}"
        query = random.choice([author, target, state, f"{author}&{state}", f"{author}&{target}"]) + "&limit=10"
        context.client.send_once("filtered_list", f"/v1/changes?{query}", subject=query)


def submit_with_command_line(context: Context, random: Random) -> None:
    while not context.load_ended.wait(1):
        change = create_id(random, "cli")
        result = context.cluster.run_command(
            *("submit", "--config", context.cluster.directory / "client.yaml", "--id", change, "--wait"),
            *("--targets", "cli", "--duration", 1, "--failure-probability", 0.3),
        )
        context.record.exit_statuses[change] = result.returncode
