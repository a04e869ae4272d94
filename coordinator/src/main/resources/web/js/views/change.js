// The explanation of one change.

import { getJson, postControl, postJson } from "../api.js";
import { createBanner, createChangeBadges, createGroup, createInlineList, createMetric } from "../components.js";
import { createActionButton } from "../dialogs.js";
import { createElement, updateChildren } from "../dom.js";
import { formatChangePath, formatCount, formatDuration, formatProbability } from "../format.js";
import { selectQueueOfChange } from "../routes.js";
import {
  createBuildCard,
  createDependencyCard,
  createDetailCard,
  createFailedTestCard,
  createHistoryCard,
  createVerdictLog,
} from "./change-cards.js";
import { createRevertButton } from "./revert.js";

function createActions({ change, stacked_changes }, queue, user) {
  const path = formatChangePath(change.id);
  return [
    user.administrator &&
      createActionButton({
        label: change.urgent ? "Clear urgency" : "Mark urgent",
        description: change.urgent
          ? `${change.id} and its stack ancestors move back to their original position, unless another urgent change needs them. They may be built again.`
          : `${change.id} and its stack ancestors move to the front of the queue. The conflicting changes that they overtake are built again.`,
        applyAction: () => postControl(`${path}/urgency`, queue, { urgent: !change.urgent }),
      }),
    (user.administrator || [change.submitter, change.branch?.pull_request_author].includes(user.name)) &&
      createActionButton({
        label: "Cancel change",
        title: `Cancel ${change.id}`,
        description: [
          `${change.id} leaves the queue permanently.`,
          stacked_changes.length > 0 && [
            " These changes are stacked on it, and will fail:",
            createInlineList(stacked_changes),
          ],
        ],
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

function createExplanation(explanation, queue, user) {
  const { change, land_probability, next_step, notice, release_at_ms, warning } = explanation;
  const endMs = change.resolved_at_ms ?? explanation.time_ms;
  const isHeld = Boolean(change.hold_reason) || explanation.wait_reason === "held";
  const countBuilds = (result) => change.builds.filter((build) => build.result === result).length;
  return [
    createGroup(
      "toolbar",
      createChangeBadges({ ...change, held: isHeld }),
      createElement("h1", {}, change.title || change.id),
      !change.verdict && createActions(explanation, queue, user),
      user.administrator && change.state === "landed" && change.verdict.commit && createRevertButton(change),
    ),
    createGroup(
      "stack",
      createBanner(
        isHeld ? "held" : change.state,
        explanation.summary,
        change.state === "failed" &&
          change.branch &&
          change.verdict.build && [" ", createVerdictLog(change)],
        createElement("span", { class: `next-step ${next_step.actor}` }, next_step.text),
      ),
      notice && createBanner("warning", notice),
      warning && createBanner("failed", warning),
    ),
    createGroup(
      "columns",
      release_at_ms && createMetric("Released in about", formatDuration(release_at_ms - endMs), "then built again"),
      land_probability !== undefined && [
        createEstimateMetric(explanation),
        createMetric(
          "Chance to land",
          formatProbability(land_probability),
          countBuilds("passed") + countBuilds("failed") > 0 ? "given its builds so far" : "judged from other changes",
        ),
        createMetric("Dependencies", formatCount(change.dependency_count), "unresolved"),
      ],
      createMetric(
        "Time in queue",
        formatDuration(endMs - (change.qualified_at_ms ?? change.accepted_at_ms)),
        change.verdict ? "until its verdict" : "so far",
      ),
      createMetric(
        "Builds",
        formatCount(change.builds.length),
        `${countBuilds("passed")} passed, ${countBuilds("failed")} failed`,
      ),
    ),
    explanation.graph.length > 0 && createDependencyCard(explanation),
    createFailedTestCard(change),
    createHistoryCard(explanation),
    createBuildCard(explanation, endMs),
    createDetailCard(change),
  ];
}

export function createChangeView(id, user) {
  const element = createGroup("stack");
  return {
    title: id,
    element,
    fetchData: () =>
      Promise.all([
        getJson(`${formatChangePath(id)}/explanation`).catch((error) =>
          ["not_found", "invalid_request"].includes(error.code) ? null : Promise.reject(error),
        ),
        // Only the controls need the summary.
        user.administrator && getJson("queue"),
      ]),
    renderData([explanation, queue]) {
      if (explanation) {
        selectQueueOfChange(explanation.change.queue);
      }
      updateChildren(
        element,
        explanation
          ? createExplanation(explanation, queue, user)
          : createBanner("warning", `Change ${id} does not exist.`),
      );
    },
  };
}
