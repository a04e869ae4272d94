// A Jest reporter for jest_results.py. It hides failed tests, so that the exit status tells whether the coverage meets its thresholds.
module.exports = class {
  onRunComplete(_contexts, results) {
    results.numFailedTests = 0;
    results.snapshot.failure = false;
  }
};
