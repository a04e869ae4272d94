// Modal dialogs: confirmations of actions, and build logs.

import { getJson } from "./api.js";
import { createButton, createGroup, createNote } from "./components.js";
import { createElement } from "./dom.js";

const ANSI_SEQUENCE = /\x1b\[[0-?]*[ -/]*[@-~]/g;

export const closeDialog = () => document.querySelector("dialog")?.close();

function showDialog(title, content, submitButton, onsubmit) {
  const buttons = createGroup(
    "toolbar",
    submitButton,
    createButton("Close", () => dialog.close()),
  );
  const form = createElement("form", { onsubmit }, createElement("h2", {}, title), content, buttons);
  const dialog = createElement("dialog", { "aria-label": title, onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Creates a button that asks for confirmation, calls `applyAction` and refreshes the page.
 * `input` has the attributes of an optional input element, whose value is passed to `applyAction`.
 */
export function createActionButton({ label, description, input, applyAction }) {
  return createButton(label, () => {
    const field = input && createElement("input", { required: true, "aria-label": input.placeholder, ...input });
    const errorText = createElement("p", { class: "error", role: "alert" });
    const submitButton = createElement("button", { class: "primary" }, label);
    const dialog = showDialog(label, [createNote(description), field, errorText], submitButton, async (event) => {
      event.preventDefault();
      submitButton.disabled = true;
      try {
        await applyAction(field?.value);
        dialog.close();
        dispatchEvent(new Event("refresh"));
      } catch (error) {
        errorText.textContent = error.message;
        submitButton.disabled = false;
      }
    });
  });
}

export function createLogButton(buildId) {
  return createButton("Log", async () => {
    const output = createElement("pre", {}, "Loading…");
    showDialog(`Log of build ${buildId}`, output);
    try {
      output.textContent =
        (await getJson(`builds/${buildId}/log`)).text.replace(ANSI_SEQUENCE, "") || "The log is empty.";
      output.scrollTop = output.scrollHeight;
    } catch (error) {
      output.textContent = error.message;
    }
  });
}
