/** Identifies engineers through the code host's OAuth 2 server. */
@NullMarked
package io.mergeq.codehost.signin;

import org.jspecify.annotations.NullMarked;
