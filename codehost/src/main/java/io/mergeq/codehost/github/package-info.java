/** The client for GitHub, which authenticates as a GitHub App. It reads through GraphQL and writes through REST. */
@NullMarked
package io.mergeq.codehost.github;

import org.jspecify.annotations.NullMarked;
