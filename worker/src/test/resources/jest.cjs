// The part of Jest's command line that the tests of the npm recipe need. With JEST_NODE_MODULES, they run the real Jest instead.
const fs = require('fs');
const path = require('path');

const words = process.argv.slice(2);
const getOption = name => words.find(word => word.startsWith(`--${name}=`))?.slice(name.length + 3);
const config = fs.existsSync('jest.config.js') ? require(path.resolve('jest.config.js')) : {};
const processor = getOption('testResultsProcessor') ?? config.testResultsProcessor;
const hasThreshold = config.coverageThreshold && getOption('coverageThreshold') !== '{}';
const reporterPaths = (getOption('reporters') ? [getOption('reporters')] : config.reporters ?? []).map(name => path.resolve(name));
const pattern = new RegExp(getOption('testNamePattern') ?? '', 'i');

function runFile(testFilePath) {
  const file = {testFilePath, testResults: []};
  globalThis.test = (fullName, body) => {
    const result = {fullName, status: pattern.test(fullName) ? 'passed' : 'pending', failureMessages: []};
    try {
      if (result.status === 'passed') body();
    } catch (error) {
      Object.assign(result, {status: 'failed', failureMessages: [error.stack], failureDetails: [error]});
    }
    file.testResults.push(result);
  };
  const hooks = [];
  globalThis.afterAll = hook => hooks.push(hook);
  try {
    require(testFilePath);
    hooks.forEach(hook => hook());
  } catch (error) {
    Object.assign(file, {testExecError: error, failureMessage: error.stack});
  }
  return file;
}

if (words.includes('--showConfig')) {
  console.log(JSON.stringify({globalConfig: {...config, testResultsProcessor: processor && path.resolve(processor)}}, null, 2));
} else {
  const names = words.includes('--runTestsByPath') ? words.slice(-1) : fs.readdirSync('.').filter(name => name.endsWith('.test.js'));
  const testResults = names.map(name => path.resolve(name)).map(runFile);
  const statuses = testResults.flatMap(file => file.testResults.map(test => test.status));
  const summary = {
    numFailedTests: statuses.filter(status => status === 'failed').length,
    snapshot: {failure: fs.existsSync('__snapshots__/deleted.test.js.snap')},
  };
  const reporters = reporterPaths.map(name => new (require(name))());
  reporters.forEach(reporter => reporter.onRunComplete?.([], summary));
  const lacksCoverage = hasThreshold && (statuses.includes('pending') || fs.existsSync('unused.js'));
  const success = !summary.numFailedTests && !summary.snapshot.failure && !lacksCoverage
    && testResults.every(file => !file.testExecError) && !reporters.some(reporter => reporter.getLastError?.());
  if (config.globalTeardown) require(path.resolve(config.globalTeardown))();
  const results = processor ? require(path.resolve(processor))({success, testResults}) : {success};
  if (!results.success) process.exitCode = 1;
}
