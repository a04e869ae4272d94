package io.mergeq.testpool;

import java.util.regex.Pattern;

/** A top-level class of a module's test code. */
record TestClass(TestModule module, String name) {
    static final int MIN_SLOTS_PER_INTEGRATION_TEST = 2;

    // The default patterns of Surefire and Failsafe.
    private static final Pattern UNIT_TEST_NAME = Pattern.compile("(.*\\.)?(Test\\w*|\\w*(Test|Tests|TestCase))");
    private static final Pattern INTEGRATION_TEST_NAME = Pattern.compile("(.*\\.)?(IT\\w*|\\w*(IT|ITCase))");

    boolean hasTestName() {
        return isIntegrationTest() || UNIT_TEST_NAME.matcher(name).matches();
    }

    boolean isIntegrationTest() {
        return INTEGRATION_TEST_NAME.matcher(name).matches();
    }
}
