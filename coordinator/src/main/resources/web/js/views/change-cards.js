// The cards of a change's view: details, dependencies and builds.

import { createDependencyGraph, getNodeState } from "../charts/graph.js";
import { createTimeline, getBuildState } from "../charts/timeline.js";
import {
  createBadge,
  createCard,
  createChangeLink,
  createFieldList,
  createGroup,
  createInlineList,
  createLegend,
  createNote,
  createTable,
} from "../components.js";
import { createLogButton } from "../dialogs.js";
import { formatCount, formatDateTime, formatDuration, formatEnum, formatProbability } from "../format.js";

export function createDetailCard(change) {
  const { verdict, branch } = change;
  return createCard(
    "Details",
    createFieldList({
      Change: change.id,
      Author: change.author,
      Accepted: formatDateTime(change.accepted_at_ms),
      Branch: branch && `${branch.ref} at ${branch.commit.slice(0, 12)}`,
      Parent: change.parent && createChangeLink(change.parent),
      "Lines changed": formatCount(change.lines_changed),
      Targets: branch?.all_targets_reason
        ? `all, because ${branch.all_targets_reason}`
        : createInlineList(change.targets),
      "Deciding build": verdict?.build,
      "Failed target": verdict?.target,
      "Conflicts with": verdict?.conflicts_with && createChangeLink(verdict.conflicts_with),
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
    createTable(explanation.blocking_chain, "", {
      "Blocked by": ({ change }) => createChangeLink(change.id),
      Author: ({ change }) => change.author,
      "Shared targets": (blocker) => blocker.shared_targets.join(", "),
      Build: ({ change }) => createBadge(getNodeState(change)),
      "Chance to land": ({ change }) => formatProbability(change.land_probability),
      "Verdict in": ({ change }) =>
        change.resolve_at_ms ? formatDuration(change.resolve_at_ms - explanation.time_ms) : "–",
    }),
  );
}

export function createBuildCard(change, endMs) {
  return createCard(
    "Builds",
    change.builds.length > 0 && createTimeline(change, endMs),
    createTable(change.builds, "No build has started.", {
      Build: (build) => build.id,
      Kind: (build) => build.kind,
      Result: (build) => [
        createBadge(getBuildState(build, change)),
        build.cancel_reason && formatEnum(build.cancel_reason),
      ],
      "Failed targets": (build) => createInlineList(build.failed_targets),
      Duration: (build) => formatDuration((build.finished_at_ms ?? endMs) - build.funded_at_ms),
      "Assumes landed": (build) => createInlineList(build.assumes_landed, createChangeLink),
      "Assumes not landed": (build) => createInlineList(build.assumes_not_landed, createChangeLink),
      Worker: (build) => build.worker,
      ...(change.branch && { Log: (build) => build.result && createLogButton(build.id) }),
    }),
  );
}
