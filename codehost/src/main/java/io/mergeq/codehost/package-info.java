/** The interface to the service that hosts a repository's pull requests. */
@NullMarked
package io.mergeq.codehost;

import org.jspecify.annotations.NullMarked;
