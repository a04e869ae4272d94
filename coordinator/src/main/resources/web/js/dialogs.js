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
export function showNotification(tone, content) {
  const banner = createBanner(
    tone,
    content,
    " ",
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

function createFields(fields) {
  const labels = Object.entries(fields).map(([name, { label, ...attributes }]) =>
    createElement("label", { class: "field" }, label, createElement("input", { name, ...attributes })),
  );
  const readValue = ({ control: input }) => [input.name, input.type === "checkbox" ? input.checked : input.value];
  return { labels, readValues: () => Object.fromEntries(labels.map(readValue)) };
}

/**
 * Creates a button that asks for confirmation, calls `applyAction` and refreshes the page.
 * `input` has the attributes of an optional input element, whose value is passed to `applyAction`.
 * `fields` maps names to the labels and attributes of further inputs, whose values are its second argument.
 */
export function createActionButton({ label, title = label, description, input, fields = {}, applyAction }) {
  return createButton(label, () => {
    const field = input && createElement("input", { required: true, "aria-label": input.placeholder, ...input });
    const { labels, readValues } = createFields(fields);
    const content = [createNote(description), field, labels];
    const errorText = createElement("p", { class: "error", role: "alert" });
    const submitButton = createElement("button", { class: "primary" }, label);
    const dialog = showDialog(title, [content, errorText], submitButton, async (event) => {
      event.preventDefault();
      submitButton.disabled = true;
      try {
        await applyAction(field?.value, readValues());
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
