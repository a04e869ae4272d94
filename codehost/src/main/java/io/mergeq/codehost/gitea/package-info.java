/** The client for Gitea's REST API. */
@NullMarked
package io.mergeq.codehost.gitea;

import org.jspecify.annotations.NullMarked;
