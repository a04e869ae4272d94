// The part of Jest's command line that the tests of the npm recipe need. With JEST_NODE_MODULES, they run the real Jest instead.
const fs = require('fs');
const path = require('path');

const words = process.argv.slice(2);
const getOption = name => words.find(word => word.startsWith(`--${name}=`))?.slice(name.length + 3);
const config = fs.existsSync('jest.config.js') ? require(path.resolve('jest.config.js')) : {};
const processor = getOption('testResultsProcessor') ?? config.testResultsProcessor;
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
  console.log(JSON.stringify({globalConfig: {testResultsProcessor: processor && path.resolve(processor)}}, null, 2));
} else {
  const names = words.includes('--runTestsByPath') ? words.slice(-1) : fs.readdirSync('.').filter(name => name.endsWith('.test.js'));
  const testResults = names.map(name => runFile(path.resolve(name)));
  const reporters = (config.reporters ?? []).map(name => new (require(path.resolve(name)))());
  const success = testResults.every(file => !file.testExecError && file.testResults.every(test => test.status !== 'failed'))
    && !reporters.some(reporter => reporter.getLastError?.())
    && !fs.existsSync('__snapshots__/deleted.test.js.snap');
  if (config.globalTeardown) require(path.resolve(config.globalTeardown))();
  const results = processor ? require(path.resolve(processor))({success, testResults}) : {success};
  if (!results.success) process.exitCode = 1;
}
