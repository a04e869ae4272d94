// The selected queue. It is in the URL, so that a link, a reload and Back restore it.

export const DEFAULT_QUEUE = "default";

export const getRouteParameters = () => new URLSearchParams(location.hash.replace(/^[^?]*/, ""));

export const CHANGE_PREFIX = "#/changes/";

/** The URL of a change names no queue. Until the change has loaded, this is the queue of the previous view. */
let queueOfChange = DEFAULT_QUEUE;

export function getSelectedQueue() {
  if (!location.hash.startsWith(CHANGE_PREFIX)) {
    queueOfChange = getRouteParameters().get("queue") || DEFAULT_QUEUE;
  }
  return queueOfChange;
}

export function selectQueueOfChange(queue = DEFAULT_QUEUE) {
  queueOfChange = queue;
}

/** Returns whether a text must name the queue of `summary`, because the user could mean another one. */
export const hasOtherQueues = (summary) => summary.queue !== DEFAULT_QUEUE || summary.queue_count > 1;

/** Returns the title of a dialog that acts on the queue of `summary`. */
export const formatQueueTitle = (label, summary) => (hasOtherQueues(summary) ? `${label} in queue ${summary.queue}` : label);

/** Returns the URL of the view at `path` for `queue`. `parameters` are pairs of a name and a value. */
export function formatRoute(path, queue, parameters = []) {
  const query = new URLSearchParams(queue === DEFAULT_QUEUE ? parameters : [["queue", queue], ...parameters]);
  return query.size > 0 ? `${path}?${query}` : path;
}
