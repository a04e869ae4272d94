// The ways to start a session: a link from `mergeq web`, a token, and the code host.

import { sendRequest } from "../api.js";
import { createGroup, createNote } from "../components.js";
import { createElement } from "../dom.js";
import { formatSentence } from "../format.js";
import { setSessionToken } from "../session.js";

const ROUTE_KEY = "mergeq.route";

/** Returns, once, the route that this tab showed before it left for a sign-in provider. */
export function takeSavedRoute() {
  const route = sessionStorage.getItem(ROUTE_KEY);
  sessionStorage.removeItem(ROUTE_KEY);
  return route || "#/";
}

export async function redeemSignInCode(code) {
  setSessionToken((await sendRequest("auth/redeem", { body: { code } })).token);
}

export function createSignInForm(errorMessage) {
  const input = createElement("input", {
    type: "password",
    required: true,
    placeholder: "Token",
    "aria-label": "Token",
    autocomplete: "current-password",
  });
  const errorText = createElement("p", { class: "error", role: "alert" }, errorMessage);
  const onsubmit = async (event) => {
    event.preventDefault();
    try {
      setSessionToken((await sendRequest("v1/sessions", { body: {}, token: input.value.trim() })).token);
    } catch (error) {
      errorText.textContent = formatSentence(error.message);
      input.select();
    }
  };
  const providerLinks = createGroup("stack");
  const createProviderLink = ({ name, url }) =>
    createElement(
      "a",
      { class: "button", href: url, onclick: () => sessionStorage.setItem(ROUTE_KEY, location.hash) },
      `Sign in with ${name}`,
    );
  sendRequest("auth/methods").then(
    ({ providers }) => providerLinks.append(...providers.map(createProviderLink)),
    (error) => (errorText.textContent = formatSentence(error.message)),
  );
  return createElement(
    "form",
    { class: "card sign-in", onsubmit },
    createElement("h1", {}, "Sign in"),
    providerLinks,
    createNote(
      "Open the link that ",
      createElement("code", {}, "mergeq web"),
      " prints, or paste the token from your client.yaml.",
    ),
    input,
    errorText,
    createElement("button", { class: "primary" }, "Sign in"),
  );
}
