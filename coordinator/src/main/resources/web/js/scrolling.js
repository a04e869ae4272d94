// The scroll position of each history entry. The browser would restore it before the view has its data and its height.

/** Safari refuses more than 100 updates of the history in 10 seconds. */
const RECORDING_DELAY_MS = 150;

let isRecording = false;
let recordingTimer;

function recordScrollPosition() {
  if (isRecording) {
    history.replaceState({ scrollY }, "");
  }
}

/** Must be called when the history entry has changed, because the position is still that of the previous view. */
export function suspendScrollRecording() {
  isRecording = false;
}

/** Returns to the recorded position. A new entry starts at the element with `data-scroll-target`, or else at the top. */
export function restoreScrollPosition() {
  const target = document.querySelector("[data-scroll-target]");
  if (target && !history.state) {
    target.scrollIntoView();
  } else {
    scrollTo(0, history.state?.scrollY ?? 0);
  }
  isRecording = true;
}

history.scrollRestoration = "manual";
addEventListener("scroll", () => {
  clearTimeout(recordingTimer);
  recordingTimer = setTimeout(recordScrollPosition, RECORDING_DELAY_MS);
});
// A link may be followed before the timer expires.
addEventListener("click", (event) => event.target.closest("a") && recordScrollPosition(), { capture: true });
