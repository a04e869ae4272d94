/** Reads the JUnit XML reports of builds. Submitted code writes them, so every input is bounded by {@code ReportLimits}. */
@NullMarked
package io.mergeq.testreports;

import org.jspecify.annotations.NullMarked;
