// The cards of a change's view: details, dependencies and builds.

import { createDependencyGraph, getNodeState } from "../charts/graph.js";
import { createTimeline, getBuildState } from "../charts/timeline.js";
import {
  createBadge,
  createCard,
  createChangeLink,
  createExternalLink,
  createFieldList,
  createGroup,
  createInlineList,
  createLegend,
  createNote,
  createTable,
  createQueueLink,
  createTargetLink,
  createTime,
} from "../components.js";
import { createLogButton } from "../build-log.js";
import { formatCount, formatDateTime, formatDuration, formatEnum, formatProbability } from "../format.js";
import { DEFAULT_QUEUE } from "../routes.js";

export function createDetailCard(change) {
  const { verdict, branch } = change;
  return createCard(
    "Details",
    createFieldList({
      Change: change.id,
      Queue: change.queue !== DEFAULT_QUEUE && createQueueLink(change.queue),
      Author: change.author,
      Submitter: change.submitter,
      Qualified: change.qualified_at_ms && formatDateTime(change.qualified_at_ms),
      Accepted: formatDateTime(change.accepted_at_ms),
      Branch: branch && `${branch.ref} at ${branch.commit.slice(0, 12)}`,
      "Pull request": branch?.pull_request_url && createExternalLink(branch.pull_request_url, branch.pull_request_url),
      Parent: change.parent && createChangeLink(change.parent),
      "Lines changed": formatCount(change.lines_changed),
      Targets: branch?.all_targets_reason
        ? `all, because ${branch.all_targets_reason}`
        : createInlineList(change.targets, (target) => createTargetLink(target, change.queue)),
      "Deciding build": verdict?.build,
      "Failed target": verdict?.target,
      "Probably conflicts with": verdict?.conflicts_with && createChangeLink(verdict.conflicts_with),
      "If it is a conflict, with":
        verdict?.conflict_candidates && createInlineList(verdict.conflict_candidates, createChangeLink),
      Commit: verdict?.commit,
    }),
  );
}

export function createDependencyCard(explanation) {
  if (explanation.graph.length <= 1) {
    return createCard("Dependencies", createNote("It waits for no other change."));
  }
  return createCard(
    "Dependencies",
    createGroup("scroll", createDependencyGraph(explanation)),
    createGroup(
      "toolbar",
      createLegend("passed", "build passed"),
      createLegend("running", "building"),
      createLegend("waiting"),
      createLegend("failed", "likely to fail"),
      createNote("The nearest dependencies. The thick line is the blocking chain."),
    ),
    createTable(explanation.blocking_chain, ({ change }) => change.id, "", {
      "Blocked by": ({ change }) => createChangeLink(change.id),
      Author: ({ change }) => change.author,
      "Shared targets": (blocker) => createInlineList(blocker.shared_targets, (target) => createTargetLink(target)),
      Build: ({ change }) => createBadge(getNodeState(change)),
      "Chance to land": ({ change }) => formatProbability(change.land_probability),
      "Verdict in": ({ change }) =>
        change.resolve_at_ms ? formatDuration(change.resolve_at_ms - explanation.time_ms) : "–",
    }),
  );
}

/** A build can finish before its preemption reaches the worker, and its result then counts. */
function describeCancellation({ cancel_reason = "", result }) {
  if (cancel_reason === "invalidated") {
    return "not counted";
  }
  return cancel_reason === "preempted" && ["passed", "failed"].includes(result) ? "" : formatEnum(cancel_reason);
}

export function createHistoryCard({ history }) {
  return (
    history.length > 0 &&
    createCard(
      "History",
      createTable(history, JSON.stringify, "", {
        Time: (entry) => createTime(entry.time_ms),
        Event: (entry) => entry.text,
      }),
    )
  );
}

export function createBuildCard({ change, build_notes }, endMs) {
  const jobs = change.builds.flatMap((build) => (build.jobs ?? []).map((job) => ({ ...job, build: build.id })));
  return createCard(
    "Builds",
    change.builds.length > 0 && createTimeline(change, endMs),
    createTable(change.builds, (build) => build.id, "No build has started.", {
      Build: (build) => createExternalLink(build.job_url, build.id),
      Kind: (build) => build.kind,
      Result: (build) => [
        createBadge(getBuildState(build, change)),
        describeCancellation(build),
      ],
      "Failed targets": (build) => createInlineList(build.failed_targets),
      ...(change.builds.some((build) => build.hinted_changes) && {
        "Errors point to": (build) => createInlineList(build.hinted_changes ?? [], createChangeLink),
      }),
      ...(change.builds.some((build) => build.members) && {
        "Built with": (build) => createInlineList((build.members ?? []).filter((id) => id !== change.id), createChangeLink),
      }),
      ...(change.builds.some((build) => build.reused_passes) && {
        Skips: (build) => (build.reused_passes ?? []).map(describeReusedPass).join("; "),
      }),
      Duration: (build) => formatDuration((build.finished_at_ms ?? endMs) - build.funded_at_ms),
      "Assumes landed": (build) => createInlineList(build.assumes_landed, createChangeLink, build.assumes_landed_count),
      "Assumes not landed": (build) =>
        createInlineList(build.assumes_not_landed, createChangeLink, build.assumes_not_landed_count),
      Worker: (build) => build.worker,
      ...(change.branch && { Log: (build) => !build.jobs && createRunLog(build, build.id) }),
    }),
    build_notes.map(({ builds, text }) => createNote(`${builds.join(", ")}: ${text}`)),
    jobs.length > 0 && createJobTable(jobs),
  );
}

function describeReusedPass({ build, job, targets }) {
  const subject = targets.length === 1 ? targets[0] : `${targets.length} targets`;
  return `${subject}${job ? ` of ${job}` : ""}, passed in ${build}`;
}

/** Returns the tests that failed in the builds that did not pass, each with its latest message, or false if there are none. */
export function createFailedTestCard(change) {
  const testsByKey = new Map();
  for (const build of change.builds.filter(({ result }) => result !== "passed").reverse()) {
    for (const test of build.failed_tests ?? []) {
      const key = JSON.stringify([test.target, test.name]);
      testsByKey.set(key, testsByKey.get(key) ?? { ...test, key, builds: [] });
      testsByKey.get(key).builds.push(build.id);
    }
  }
  return (
    testsByKey.size > 0 &&
    createCard(
      "Failed tests",
      createTable([...testsByKey.values()], (test) => test.key, "", {
        Test: (test) => test.name,
        Target: (test) => test.target,
        Builds: (test) => createInlineList(test.builds),
        Message: (test) => test.message && createGroup("test-message", test.message),
      }),
    )
  );
}

/** Returns the control that opens the log of the build that decided `change`. */
export function createVerdictLog({ builds, verdict }) {
  return createRunLog(builds.find((build) => build.id === verdict.build) ?? {}, verdict.build);
}

/** The team's CI keeps the logs of its runs. */
function createRunLog({ worker, job_url }, runId) {
  return worker === "(ci)" ? job_url && createExternalLink(job_url, "Log on the CI") : createLogButton(runId);
}

function createJobTable(jobs) {
  return createTable(jobs, (job) => `${job.build}/${job.name}`, "", {
    Build: (job) => job.build,
    Job: (job) => createExternalLink(job.job_url, job.name),
    Result: (job) => createBadge(job.state),
    Worker: (job) => job.worker,
    Log: (job) => job.run && createRunLog(job, job.run),
  });
}
