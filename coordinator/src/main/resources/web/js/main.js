// Routing and polling. A view is { title, element, fetchData(), renderData(data), renderOutage?(coordinators) }.

import { getJson, sendRequest } from "./api.js";
import { createCoordinatorLinks, refreshCoordinators } from "./coordinators.js";
import { closeDialog, showNotification } from "./dialogs.js";
import { updateChildren } from "./dom.js";
import { formatChangePath, formatSentence } from "./format.js";
import { CHANGE_PREFIX, DEFAULT_QUEUE, formatRoute, getSelectedQueue } from "./routes.js";
import { restoreScrollPosition, suspendScrollRecording } from "./scrolling.js";
import { getSessionToken, setSessionToken } from "./session.js";
import { createChangeView } from "./views/change.js";
import { createClusterView } from "./views/cluster.js";
import { createQueueView } from "./views/queue.js";
import { createQueueListView, hasPattern, renderQueueSelector } from "./views/queues.js";
import { createSignInForm, redeemSignInCode, takeSavedRoute } from "./views/sign-in.js";
import { createStatisticsView } from "./views/statistics.js";

const POLL_INTERVAL_MS = 2000;
const MIN_POLL_DELAY_MS = 500;
const BRANCH_PATHS = ["#/", "#/statistics"];

const main = document.querySelector("main");
const navigation = document.querySelector("nav");
const connectionAlert = document.querySelector("#connection");

const queueSelector = document.querySelector("#queue-selector");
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
  if (getRoutePath() === "#/queues") {
    return createQueueListView();
  }
  if (getRoutePath() === "#/statistics") {
    return createStatisticsView(user);
  }
  return getRoutePath() === "#/cluster" ? createClusterView(user) : createQueueView();
}

const getRoutePath = () => location.hash.split("?")[0] || "#/";

/** Shows the list of queues and the selector, unless the user may read only the default queue. */
async function renderQueueNavigation(shownView) {
  // The view's own request reports a failure.
  const { queues } = await getJson("queues").catch(() => ({}));
  if (!queues || view !== shownView) {
    return;
  }
  const names = queues.map(({ name }) => name);
  const hasChoice = names.some((name) => name !== DEFAULT_QUEUE);
  navigation.querySelector("a").hidden = !hasChoice;
  queueSelector.hidden = !hasChoice || !["#/", "#/statistics", "#/cluster"].includes(getRoutePath());
  renderQueueSelector(queueSelector, queues);
  if (!queueSelector.hidden && getSelectedQueue() === DEFAULT_QUEUE && !names.includes(DEFAULT_QUEUE)) {
    location.replace(getRoutePath() === "#/" ? "#/queues" : formatRoute(getRoutePath(), names[0]));
  }
  // A pattern has only controls.
  const isPattern =
    !location.hash.startsWith(CHANGE_PREFIX) && queues.some((queue) => queue.name === getSelectedQueue() && hasPattern(queue));
  for (const link of navigation.querySelectorAll("a")) {
    if (BRANCH_PATHS.includes(link.hash.split("?")[0])) {
      link.hidden = isPattern;
    }
  }
  if (isPattern && BRANCH_PATHS.includes(getRoutePath())) {
    location.replace(formatRoute("#/cluster", getSelectedQueue()));
  }
}

function renderLinks() {
  for (const link of navigation.querySelectorAll("a")) {
    const path = link.hash.split("?")[0];
    link.setAttribute("href", formatRoute(path, getSelectedQueue()));
    link.setAttribute("aria-current", path === getRoutePath() && "page");
  }
}

function showView() {
  closeDialog();
  view = createView();
  document.title = `${view.title} · mergeq`;
  document.querySelector("#user").textContent = user.name;
  renderLinks();
  renderQueueNavigation(view);
  navigation.hidden = false;
  main.ariaBusy = true;
  main.replaceChildren(view.element);
}

/** Ends the loading state, once the view has its data or an error. */
function revealView() {
  if (main.ariaBusy === "true") {
    main.ariaBusy = false;
    restoreScrollPosition();
  }
}

/** Removes everything that belongs to the previous user, and shows `content`. */
function resetPage(...content) {
  closeDialog();
  refreshId++;
  clearTimeout(pollTimer);
  user = view = undefined;
  queueSelector.replaceChildren();
  navigation.hidden = connectionAlert.hidden = true;
  main.ariaBusy = content.length === 0;
  main.replaceChildren(...content);
}

/** Returns the coordinators if `error` means that there is no quorum. Their route needs none. */
async function fetchOutage(error) {
  return error.code === "unavailable" ? (await getJson("coordinators").catch(() => ({}))).coordinators : undefined;
}

function renderFailure(error, coordinators) {
  if (["not_found", "permission_denied"].includes(error.code)) {
    updateChildren(connectionAlert, formatSentence(error.message));
    connectionAlert.hidden = false;
    return;
  }
  const names = coordinators?.filter(({ status }) => !status).map(({ name }) => name) ?? [];
  const cause = names.length > 0 ? `no response from ${names.join(", ")}` : error.message;
  const message = formatSentence(coordinators ? `the cluster is unavailable: ${cause}` : cause);
  updateChildren(
    connectionAlert,
    `${message} The data below may be stale. Retrying…`,
    ["unreachable", "unavailable"].includes(error.code) && createCoordinatorLinks(),
  );
  connectionAlert.hidden = false;
  view?.renderOutage?.(coordinators);
}

async function refreshPage() {
  if (!getSessionToken()) {
    return resetPage(createSignInForm());
  }
  const currentId = ++refreshId;
  const isCurrent = () => currentId === refreshId;
  const nextPollAtMs = performance.now() + POLL_INTERVAL_MS;
  clearTimeout(pollTimer);
  try {
    const currentUser = user ?? (await getJson("user"));
    if (!isCurrent()) {
      return;
    }
    user = currentUser;
    if (!view) {
      showView();
    }
    const data = await view.fetchData();
    if (isCurrent()) {
      view.renderData(data);
      renderLinks();
      connectionAlert.hidden = true;
      refreshCoordinators();
    }
  } catch (error) {
    const coordinators = await fetchOutage(error);
    if (isCurrent() && error.code === "unauthenticated") {
      setSessionToken(null);
      resetPage(createSignInForm(formatSentence(error.message)));
    } else if (isCurrent()) {
      renderFailure(error, coordinators);
    }
  }
  if (isCurrent()) {
    revealView();
    // Browsers suspend animation frames in a hidden tab, which therefore sends no requests.
    const delayMs = Math.max(MIN_POLL_DELAY_MS, nextPollAtMs - performance.now());
    pollTimer = setTimeout(() => requestAnimationFrame(refreshPage), delayMs);
  }
}

async function handleNavigation() {
  if (location.hash.startsWith("#sign-in=")) {
    const parameters = new URLSearchParams(location.hash.slice(1));
    history.replaceState(
      null,
      "",
      parameters.has("change") ? `#/${formatChangePath(parameters.get("change"))}` : takeSavedRoute(),
    );
    resetPage();
    await redeemSignInCode(parameters.get("sign-in")).catch((error) =>
      showNotification("failed", formatSentence(error.message)),
    );
  }
  view = undefined;
  suspendScrollRecording();
  refreshPage();
}

/** Forgets the session at once, and asks the cluster to refuse any copy of it. */
async function signOut() {
  const token = getSessionToken();
  const revocation = sendRequest("v1/sign-out", { body: {}, token });
  setSessionToken(null);
  await revocation.catch((error) => {
    if (error.code !== "unauthenticated") {
      showNotification("failed", formatSentence(`a copy of the session may still be valid: ${error.message}`));
    }
  });
}

document.querySelector("#sign-out").onclick = signOut;
addEventListener("hashchange", handleNavigation);
addEventListener("refresh", refreshPage);
addEventListener("sessionchange", () => {
  if (getSessionToken()) {
    document.querySelector("#notifications").replaceChildren();
  }
  resetPage();
  refreshPage();
});
handleNavigation();
