// The form that asks for a token.

import { storeToken } from "../api.js";
import { createNote } from "../components.js";
import { createElement } from "../dom.js";

export function createSignInForm(errorMessage, onSignIn) {
  const input = createElement("input", {
    type: "password",
    required: true,
    placeholder: "Token",
    "aria-label": "Token",
    autocomplete: "current-password",
  });
  const onsubmit = (event) => {
    event.preventDefault();
    storeToken(input.value.trim());
    onSignIn();
  };
  return createElement(
    "form",
    { class: "card sign-in", onsubmit },
    createElement("h1", {}, "Sign in"),
    createNote(
      "Paste the token from your client.yaml, or open the URL that ",
      createElement("code", {}, "mergeq web"),
      " prints.",
    ),
    input,
    errorMessage && createElement("p", { class: "error", role: "alert" }, errorMessage),
    createElement("button", { class: "primary" }, "Sign in"),
  );
}
