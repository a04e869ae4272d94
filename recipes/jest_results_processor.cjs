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

function findProjectProcessor() {
  const options = process.argv.slice(1).filter(option => !option.startsWith('--testResultsProcessor='));
  const output = execFileSync(process.execPath, [...options, '--showConfig'], {encoding: 'utf8', maxBuffer: Infinity});
  // A configuration file may print other text first.
  const match = /^ {4}"testResultsProcessor": (".*"),?$/m.exec(output);
  return match && JSON.parse(match[1]);
}

module.exports = results => {
  try {
    fs.writeFileSync(process.env.MERGEQ_JEST_RESULTS_FILE, JSON.stringify(results.testResults.flatMap(listTests)));
  } catch (error) {
    console.error(`Cannot write Jest's results for mergeq: ${error}`);
  }
  const path = findProjectProcessor();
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
