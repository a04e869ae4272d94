package io.mergeq.api;

import java.util.List;

/** The names of the coordinators. A learner receives the log, and becomes a voter once it has caught up. */
public record MembershipDetail(List<String> voters, List<String> learners) {}
