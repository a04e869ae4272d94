// Routing, sign-in and polling. A view is { title, element, fetchData(), renderData(data) }.

import { getJson, getToken, removeToken, storeToken } from "./api.js";
import { closeDialog } from "./dialogs.js";
import { createChangeView } from "./views/change.js";
import { createClusterView } from "./views/cluster.js";
import { createQueueView } from "./views/queue.js";
import { createSignInForm } from "./views/sign-in.js";

const POLL_INTERVAL_MS = 2000;
const CHANGE_PREFIX = "#/changes/";

const main = document.querySelector("main");
const navigation = document.querySelector("nav");
const connectionAlert = document.querySelector("#connection");

let user;
let view;
let pollTimer;
/** Identifies the latest refresh. The responses of earlier ones are discarded. */
let refreshId = 0;

function createView() {
  if (location.hash.startsWith(CHANGE_PREFIX)) {
    // Unlike decodeURIComponent, URLSearchParams accepts a malformed escape sequence.
    const encodedId = location.hash.slice(CHANGE_PREFIX.length).replace(/[+&]/g, encodeURIComponent);
    return createChangeView(new URLSearchParams(`id=${encodedId}`).get("id"), user);
  }
  return location.hash === "#/cluster" ? createClusterView(user) : createQueueView();
}

function showView() {
  closeDialog();
  view = createView();
  document.title = `${view.title} · mergeq`;
  document.querySelector("#user").textContent = user.name;
  navigation
    .querySelectorAll("a")
    .forEach((link) => link.setAttribute("aria-current", link.hash === (location.hash || "#/") && "page"));
  navigation.hidden = false;
  main.replaceChildren(view.element);
}

function signOut(errorMessage) {
  closeDialog();
  refreshId++;
  clearTimeout(pollTimer);
  removeToken();
  user = view = undefined;
  navigation.hidden = connectionAlert.hidden = true;
  main.replaceChildren(createSignInForm(errorMessage, refreshPage));
}

async function describeFailure(error) {
  if (error.code !== "unavailable") {
    return error.message;
  }
  // This route needs no quorum.
  const { coordinators } = await getJson("coordinators").catch(() => ({ coordinators: [] }));
  const names = coordinators.filter(({ status }) => !status).map(({ name }) => name);
  return `The cluster is unavailable: ${names.length > 0 ? `no response from ${names.join(", ")}` : error.message}`;
}

async function refreshPage() {
  if (!getToken()) {
    return signOut();
  }
  const currentId = ++refreshId;
  clearTimeout(pollTimer);
  let failure;
  try {
    user ??= await getJson("user");
    if (!view) {
      showView();
    }
    const data = await view.fetchData();
    if (currentId === refreshId) {
      view.renderData(data);
    }
  } catch (error) {
    if (error.code === "unauthenticated" && currentId === refreshId) {
      return signOut("The token belongs to no user of this cluster.");
    }
    failure = await describeFailure(error);
  }
  if (currentId === refreshId) {
    connectionAlert.hidden = !failure;
    connectionAlert.textContent = failure ? `${failure}. The data below may be stale. Retrying…` : "";
    // Browsers suspend animation frames in a hidden tab, which therefore sends no requests.
    pollTimer = setTimeout(() => requestAnimationFrame(refreshPage), POLL_INTERVAL_MS);
  }
}

function handleNavigation() {
  if (location.hash.startsWith("#token=")) {
    const parameters = new URLSearchParams(location.hash.slice(1));
    storeToken(parameters.get("token"));
    user = undefined;
    history.replaceState(
      null,
      "",
      parameters.has("change") ? CHANGE_PREFIX + encodeURIComponent(parameters.get("change")) : "#/",
    );
  }
  view = undefined;
  refreshPage();
}

document.querySelector("#sign-out").onclick = () => signOut();
addEventListener("hashchange", handleNavigation);
addEventListener("refresh", refreshPage);
handleNavigation();
