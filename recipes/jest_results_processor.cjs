// Jest's option --testResultsProcessor for jest_results.py. It writes only names, states and messages, because the option --json fails
// on a value that JSON cannot represent. It then calls the project's own processor, which that option has replaced.
const {execFileSync} = require('child_process');
const fs = require('fs');
const {pathToFileURL} = require('url');

function listTests(file) {
  const tests = file.testResults.map(test => ({
    file: file.testFilePath,
    title: test.fullName ?? test.title ?? '',
    status: test.status,
    message: (test.failureMessages ?? []).join('\n'),
    duration_ms: test.duration ?? 0,
    invocation_count: test.invocations ?? 1,
  }));
  const hasFileError = file.testExecError || (file.numFailingTests > 0 && !tests.some(test => test.status === 'failed'));
  const message = String(file.failureMessage ?? '');
  return hasFileError ? [...tests, {file: file.testFilePath, title: '', status: 'failed', message, duration_ms: 0}] : tests;
}

function readGlobalSettings() {
  const options = process.argv.slice(1).filter(option => !option.startsWith('--testResultsProcessor='));
  // A test may have changed the working directory. PWD is still the one in which the shell has started Jest.
  return execFileSync(process.execPath, [...options, '--showConfig'], {cwd: process.env.PWD, encoding: 'utf8', maxBuffer: Infinity});
}

module.exports = results => {
  // A configuration file may print other text before this JSON, in which only the global settings have this indentation.
  const settings = readGlobalSettings();
  try {
    const tests = results.testResults.flatMap(listTests);
    const hasThreshold = /^ {4}"collectCoverage": true/m.test(settings) && /^ {4}"coverageThreshold": \{/m.test(settings);
    fs.writeFileSync(process.env.MERGEQ_JEST_RESULTS_FILE, JSON.stringify({tests, has_threshold: hasThreshold}));
  } catch (error) {
    console.error(`Cannot write Jest's results for mergeq: ${error}`);
  }
  const path = JSON.parse(/^ {4}"testResultsProcessor": (".*"),?$/m.exec(settings)?.[1] ?? 'null');
  if (!path) {
    return results;
  }
  let exported;
  try {
    exported = require(path);
  } catch (error) {
    if (!String(error.code).startsWith('ERR_REQUIRE_')) {
      throw error;
    }
    return import(pathToFileURL(path)).then(namespace => namespace.default(results));
  }
  return (exported.default ?? exported)(results);
};
