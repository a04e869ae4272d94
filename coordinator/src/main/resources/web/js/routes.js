// The selected queue. It is in the URL, so that a link, a reload and Back restore it.

export const DEFAULT_QUEUE = "default";

export const getRouteParameters = () => new URLSearchParams(location.hash.replace(/^[^?]*/, ""));

export const getSelectedQueue = () => getRouteParameters().get("queue") || DEFAULT_QUEUE;

/** Returns the URL of the view at `path` for `queue`. `parameters` are pairs of a name and a value. */
export function formatRoute(path, queue, parameters = []) {
  const query = new URLSearchParams(queue === DEFAULT_QUEUE ? parameters : [["queue", queue], ...parameters]);
  return query.size > 0 ? `${path}?${query}` : path;
}
