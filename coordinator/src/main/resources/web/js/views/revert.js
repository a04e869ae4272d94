// The revert of a landed change.

import { postJson } from "../api.js";
import { createExternalLink } from "../components.js";
import { createActionButton, showNotification } from "../dialogs.js";
import { formatChangePath } from "../format.js";

/** `crypto.randomUUID` needs a secure context, which a cluster without TLS lacks. */
const generateId = () =>
  `revert-${Array.from(crypto.getRandomValues(new Uint8Array(7)), (byte) => byte.toString(16).padStart(2, "0")).join("")}`;

/** A coordinator answers `in_progress` while it fetches and analyzes. */
function requestRevert(id, body) {
  return postJson(`${formatChangePath(id)}/revert`, body).catch((error) =>
    error.code === "in_progress" ? requestRevert(id, body) : Promise.reject(error),
  );
}

export function createRevertButton({ id }) {
  return createActionButton({
    label: "Revert",
    title: `Revert ${id}`,
    description: `The exact revert of ${id} is queued as an urgent change, or opened as a pull request if this queue has a code host. Pending changes that are stacked on ${id} may fail.`,
    input: { placeholder: "Reason (optional)", required: false },
    async applyAction(reason) {
      const revert = await requestRevert(id, { id: generateId(), reason: reason || undefined });
      if (revert.id) {
        location.hash = `#/${formatChangePath(revert.id)}`;
      } else {
        const link = createExternalLink(revert.pull_request_url, "This pull request");
        showNotification("warning", [link, ` reverts ${id}. It lands once it is approved and labelled.`]);
      }
    },
  });
}
