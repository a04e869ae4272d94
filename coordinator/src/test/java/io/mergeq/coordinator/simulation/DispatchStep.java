package io.mergeq.coordinator.simulation;

/** The steps between choosing a build and recording its result. */
enum DispatchStep {
    BUILD_CHOSEN,
    FUNDING_APPENDED,
    FUNDING_COMMITTED,
    FUNDING_APPLIED,
    START_SENT,
    BUILD_STARTED,
    BUILD_STOPPED,
    REPORT_RECEIVED,
    REPORT_APPENDED,
    REPORT_COMMITTED
}
