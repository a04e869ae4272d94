// Modal dialogs, and the reports of actions that end after their dialog has closed.

import { createBanner, createButton, createGroup, createNote } from "./components.js";
import { createElement } from "./dom.js";
import { formatSentence } from "./format.js";

export const closeDialog = () => document.querySelector("dialog")?.close();

/** Shows a dialog. Its input, or else its Close button, gets the focus, so that a repeated key confirms nothing. */
export function showDialog(title, content, submitButton, onsubmit) {
  const closeButton = createButton("Close", () => dialog.close());
  const buttons = createGroup("toolbar", submitButton, closeButton);
  const form = createElement("form", { onsubmit }, createElement("h2", {}, title), content, buttons);
  const dialog = createElement("dialog", { "aria-label": title, onclose: () => dialog.remove() }, form);
  (form.querySelector("input") ?? closeButton).autofocus = true;
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Shows a banner above every view until the user dismisses it. */
export function showNotification(tone, text) {
  const banner = createBanner(
    tone,
    `${text} `,
    createButton("Dismiss", () => banner.remove()),
  );
  document.querySelector("#notifications").append(banner);
}

function describeFailure(error) {
  if (error.code === "stale_control") {
    return "Not applied: this setting has changed since you opened the dialog. Review the page, then try again.";
  }
  return error.isIndeterminate
    ? `${formatSentence(error.message)} The action may have been applied. Review the page before you repeat it.`
    : formatSentence(`not applied: ${error.message}`);
}

/**
 * Creates a button that asks for confirmation, calls `applyAction` and refreshes the page.
 * `input` has the attributes of an optional input element, whose value is passed to `applyAction`.
 */
export function createActionButton({ label, title = label, description, input, applyAction }) {
  return createButton(label, () => {
    const field = input && createElement("input", { required: true, "aria-label": input.placeholder, ...input });
    const errorText = createElement("p", { class: "error", role: "alert" });
    const submitButton = createElement("button", { class: "primary" }, label);
    const dialog = showDialog(title, [createNote(description), field, errorText], submitButton, async (event) => {
      event.preventDefault();
      submitButton.disabled = true;
      try {
        await applyAction(field?.value);
        dialog.close();
      } catch (error) {
        errorText.textContent = describeFailure(error);
        submitButton.disabled = error.code === "stale_control";
        if (!dialog.open) {
          showNotification(error.isIndeterminate ? "warning" : "failed", `${title}. ${errorText.textContent}`);
        }
      }
      dispatchEvent(new Event("refresh"));
    });
  });
}
