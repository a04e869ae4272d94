// The dialog that shows a build's log, and follows it while the build runs.

import { getJson } from "./api.js";
import { createButton, createNote } from "./components.js";
import { showDialog } from "./dialogs.js";
import { createElement } from "./dom.js";
import { formatSentence } from "./format.js";

const ANSI_SEQUENCE = /\x1b\[[0-?]*[ -/]*[@-~]/g;
const POLL_INTERVAL_MS = 1000;

async function followLog(buildId, dialog, output, status) {
  let text = "";
  let page = { next_offset: 0, complete: false };
  while (dialog.open && !page.complete) {
    try {
      page = await getJson(`builds/${buildId}/log`, { offset: page.next_offset });
      if (page.text) {
        const isAtEnd = output.scrollTop + output.clientHeight >= output.scrollHeight - 1;
        // An escape sequence can span two pages.
        text += page.text;
        output.textContent = text.replace(ANSI_SEQUENCE, "");
        output.scrollTop = isAtEnd ? output.scrollHeight : output.scrollTop;
      }
      status.textContent = page.complete ? "The log is complete." : "The build is running…";
    } catch (error) {
      status.textContent = formatSentence(error.message);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

export function createLogButton(buildId) {
  return createButton("Log", () => {
    const [output, status] = [createElement("pre"), createNote("Loading…")];
    followLog(buildId, showDialog(`Log of build ${buildId}`, [output, status]), output, status);
  });
}
