// The explanation of one change.

import { getJson, postControl, postJson } from "../api.js";
import { createBanner, createChangeBadges, createGroup, createMetric } from "../components.js";
import { createActionButton } from "../dialogs.js";
import { createElement, updateChildren } from "../dom.js";
import { formatChangePath, formatCount, formatDuration, formatProbability } from "../format.js";
import { createBuildCard, createDependencyCard, createDetailCard } from "./change-cards.js";

function createActions(change, user) {
  const path = formatChangePath(change.id);
  return [
    user.administrator &&
      createActionButton({
        label: change.urgent ? "Clear urgency" : "Mark urgent",
        description: "An urgent change, and the changes that block it, are funded first.",
        applyAction: () => postControl(`${path}/urgency`, { urgent: !change.urgent }),
      }),
    createActionButton({
      label: "Cancel change",
      description: `${change.id} leaves the queue permanently. Only its submitter or an administrator can cancel it.`,
      applyAction: () => postJson(`${path}/cancel`),
    }),
  ];
}

function createEstimateMetric({ estimate, time_ms }) {
  if (!estimate) {
    return createMetric("Lands in about", "–", "no estimate yet");
  }
  const range = `${formatDuration(estimate.earliest_at_ms - time_ms)} to ${formatDuration(estimate.latest_at_ms - time_ms)}`;
  return createMetric(
    "Lands in about",
    formatDuration(estimate.land_at_ms - time_ms),
    estimate.truncated ? `${range} or more` : range,
  );
}

function createExplanation(explanation, user) {
  const { change, land_probability, warning } = explanation;
  const endMs = change.resolved_at_ms ?? explanation.time_ms;
  const countBuilds = (result) => change.builds.filter((build) => build.result === result).length;
  return [
    createGroup(
      "toolbar",
      createChangeBadges(change),
      createElement("h1", {}, change.title || change.id),
      !change.verdict && createActions(change, user),
    ),
    createGroup(
      "stack",
      createBanner(change.hold_reason ? "held" : change.state, explanation.summary),
      warning && createBanner("failed", warning),
    ),
    createGroup(
      "columns",
      land_probability !== undefined && [
        createEstimateMetric(explanation),
        createMetric("Chance to land", formatProbability(land_probability), "given the builds so far"),
        createMetric("Dependencies", formatCount(change.dependencies.length), "unresolved"),
      ],
      createMetric(
        "Time in queue",
        formatDuration(endMs - change.accepted_at_ms),
        change.verdict ? "until its verdict" : "so far",
      ),
      createMetric(
        "Builds",
        formatCount(change.builds.length),
        `${countBuilds("passed")} passed, ${countBuilds("failed")} failed`,
      ),
    ),
    explanation.graph.length > 0 && createDependencyCard(explanation),
    createBuildCard(change, endMs),
    createDetailCard(change),
  ];
}

export function createChangeView(id, user) {
  const element = createGroup("stack");
  return {
    title: id,
    element,
    fetchData: () =>
      getJson(`${formatChangePath(id)}/explanation`).catch((error) =>
        ["not_found", "invalid_request"].includes(error.code) ? null : Promise.reject(error),
      ),
    renderData: (explanation) =>
      updateChildren(
        element,
        explanation ? createExplanation(explanation, user) : createBanner("warning", `Change ${id} does not exist.`),
      ),
  };
}
