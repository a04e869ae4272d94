// The lease and dispatch protocol of one worker session. Sessions share only the ledger, which charges at most the budget,
// so the budget holds on the workers if every running build is charged. The model asserts that, and that no build starts
// twice.
//
// Every message may be lost, repeated or delayed without limit. Time is unbounded, because timers are relative. Leaders
// change any number of times, and a delayed opening heartbeat may reopen the session with another lease duration. Any
// leader may be of an earlier release, which renews suspected sessions.
//
// With JOBS, the builds are the runs of one build's required jobs. The build has its result with the first committed failure,
// while the other runs keep their slots, and passes only if the worker passed every run. These variants omit suspicion.
//
// check: pass -DBUILD_COUNT=2 -DGRANT_COUNT=1
// check: pass -DBUILD_COUNT=2 -DJOBS
// check: fail -DBUILD_COUNT=2 -DJOBS -DRELEASE_RUNS_WITH_BUILD
// check: fail -DBUILD_COUNT=2 -DJOBS -DIGNORE_WAITING_JOBS
// check: pass -DBUILD_COUNT=1 -DGRANT_COUNT=2
// check: fail -DDISPATCH_BEFORE_COMMIT
// check: fail -DRELEASE_ON_CANCEL_REQUEST
// check: fail -DMARGIN=0
// check: fail -DLEASE_FROM_RECEIPT
// check: fail -DLEASE_FROM_LEADER_SETTINGS
// check: fail -DGRANT_WITHOUT_QUORUM
// check: fail -DFORGET_RELEASED_BUILDS
// check: fail -DACCEPT_LATE_FIRST_GRANT
// check: fail -DACCEPT_EARLIER_HEARTBEAT
// check: fail -DRENEW_WHILE_SUSPECTED
// check: fail -DKEEP_TIMER_AFTER_EARLIER_RELEASE

#ifndef BUILD_COUNT
#define BUILD_COUNT 1
#endif
// The number of distinct grants in flight.
#ifndef GRANT_COUNT
#define GRANT_COUNT 1
#endif
#ifndef MARGIN
#define MARGIN 1
#endif
// The ticks that the leader's clock may gain on the worker's between a renewal and an expiry.
#define MAX_DRIFT 1
#define SHORT_LEASE 1
#define LONG_LEASE 3
// A heartbeat of this age can give no lease, so it also stands for no message.
#define MAX_AGE LONG_LEASE

#define BIT(index) (1 << (index))
#define FIRST_BUILDS(count) (BIT(count) - 1)
#define INCREMENT_AGE(age) age = (age < MAX_AGE -> age + 1 : age)

// Sets of builds are bit masks. A lease of 0 means that the session is closed.
typedef Ledger { byte lease; byte funded_count; byte charged };
typedef Grant { byte lease; byte remaining; byte released };

Ledger committed;
Ledger gateway; // The lagging replica of the coordinator that holds the worker's stream.

// The leader.
byte silence, drift;
bool expiring, earlier_release;
// Whether the session has been suspected ever since a quorum confirmed the leader for the heartbeat.
bool renewal_blocked;

// The committed suspicion, and its age on the clock of the replica that applied it first.
bool suspected;
byte suspicion_age, suspicion_drift;

// The age, on the worker's clock, of the heartbeat at each stage of a renewal.
byte sent_age = MAX_AGE, confirmed_age = MAX_AGE, deposed_age = MAX_AGE, renewed_age = MAX_AGE;
Grant grants[GRANT_COUNT];

// The worker. It has sent a report for each build in `reported`, and CloseSession if `ended`.
byte opening_age, remaining, running, started, reported, released;
bool ended;

// The runs that passed on the worker.
byte passed;
// Whether a failed or lost run has committed.
bool build_failed;

byte grant_index;

inline apply_log() {
  gateway.lease = committed.lease; gateway.funded_count = committed.funded_count; gateway.charged = committed.charged
}

inline restart_timer() { silence = 0; drift = 0 }

inline restart_suspicion_timer() { suspicion_age = 0; suspicion_drift = 0 }

inline end_suspicion() { suspected = false; renewal_blocked = false; restart_suspicion_timer() }

inline count_suspicion() {
  suspicion_age = (suspected && suspicion_age < committed.lease + MARGIN -> suspicion_age + 1 : suspicion_age)
}

// The former leader may still answer a renewal for which it was confirmed.
inline elect_leader(is_earlier_release) {
  deposed_age = (renewal_blocked -> MAX_AGE : confirmed_age);
  confirmed_age = MAX_AGE; renewal_blocked = false; expiring = false; restart_timer();
#ifndef KEEP_TIMER_AFTER_EARLIER_RELEASE
  if
  :: earlier_release -> restart_suspicion_timer()
  :: else
  fi;
#endif
  earlier_release = is_earlier_release
}

inline close_session() {
#ifdef JOBS
  build_failed = build_failed || committed.charged != 0;
#endif
  committed.lease = 0; committed.charged = 0; expiring = false; restart_timer(); end_suspicion()
}

inline end_session() { ended = true; opening_age = 0; remaining = 0; reported = reported | running; running = 0 }

inline count_silence() { silence = (committed.lease > 0 && silence < LONG_LEASE + MARGIN -> silence + 1 : silence) }

inline advance_time() {
  count_silence(); count_suspicion();
  INCREMENT_AGE(sent_age); INCREMENT_AGE(confirmed_age); INCREMENT_AGE(deposed_age); INCREMENT_AGE(renewed_age);
#ifndef LEASE_FROM_RECEIPT
  for (grant_index : 0 .. GRANT_COUNT - 1) {
    grants[grant_index].remaining = (grants[grant_index].remaining > 0 -> grants[grant_index].remaining - 1 : 0)
  }
  grant_index = 0;
#endif
  if
  :: remaining == 1 -> end_session() // The watchdog does this even if the worker is paused.
  :: remaining > 1 -> remaining--
  :: remaining == 0 && !ended -> INCREMENT_AGE(opening_age)
  :: else
  fi
}

#ifdef LEASE_FROM_LEADER_SETTINGS
#define EXPIRY_TICKS (SHORT_LEASE + MARGIN)
#else
#define EXPIRY_TICKS (committed.lease + MARGIN)
#endif
#ifdef RENEW_WHILE_SUSPECTED
#define IS_BLOCKED false
#else
#define IS_BLOCKED (suspected && !earlier_release)
#endif
#define IS_RENEWABLE (committed.lease > 0 && !expiring && !renewal_blocked)

active proctype Session() {
end:
  do
  :: d_step { advance_time() }
  :: d_step { committed.lease > 0 && drift < MAX_DRIFT -> drift++; count_silence() }
  :: d_step { !ended -> sent_age = 0 }
  :: d_step { !ended -> end_session() }
  :: d_step { committed.lease == 0 -> committed.lease = SHORT_LEASE }
  :: d_step { committed.lease == 0 -> committed.lease = LONG_LEASE }
  :: d_step { apply_log() }
  // The gateway passes its read barrier, and a quorum confirms the leader.
  :: d_step { sent_age < MAX_AGE -> apply_log(); confirmed_age = sent_age; renewal_blocked = IS_BLOCKED }
  :: d_step { confirmed_age < MAX_AGE && IS_RENEWABLE -> renewed_age = confirmed_age; restart_timer() }
  :: d_step { elect_leader(false) }
#ifndef JOBS
  :: d_step { elect_leader(true) }
#endif
  :: d_step { deposed_age < MAX_AGE -> renewed_age = deposed_age }
#ifdef GRANT_WITHOUT_QUORUM
  :: d_step { deposed_age = sent_age }
#endif
  :: d_step { committed.lease > 0 && silence >= EXPIRY_TICKS -> expiring = true }
#ifndef JOBS
  :: d_step { committed.lease > 0 -> suspected = true }
#endif
  :: d_step { suspected -> end_suspicion() }
  :: d_step { suspected && suspicion_drift < MAX_DRIFT -> suspicion_drift++; count_suspicion() }
  :: d_step { suspected && !earlier_release && suspicion_age >= EXPIRY_TICKS -> expiring = true }
  :: d_step { expiring || ended -> close_session() }
  :: assert((running & ~committed.charged) == 0)
  od
}

inline discard_heartbeats() {
  sent_age = MAX_AGE; confirmed_age = MAX_AGE; deposed_age = MAX_AGE; renewed_age = MAX_AGE;
  for (grant_index : 0 .. GRANT_COUNT - 1) { grants[grant_index].remaining = 0 }
  grant_index = 0
}

#define GRANT grants[_pid - 1]
#ifdef ACCEPT_LATE_FIRST_GRANT
#define IS_GRANT_USABLE true
#else
#define IS_GRANT_USABLE (opening_age < GRANT.lease)
#endif

active [GRANT_COUNT] proctype GrantMessage() {
end:
  do
  :: d_step {
       renewed_age < MAX_AGE && gateway.lease > 0 ->
       GRANT.lease = gateway.lease;
       GRANT.remaining = (gateway.lease > renewed_age -> gateway.lease - renewed_age : 0);
       GRANT.released = FIRST_BUILDS(gateway.funded_count) & ~gateway.charged
     }
  :: d_step {
       !ended && IS_GRANT_USABLE ->
       released = released | GRANT.released;
       remaining = (GRANT.remaining > remaining -> GRANT.remaining : remaining);
       opening_age = (remaining > 0 -> 0 : opening_age)
     }
  // A late first grant gives no lease. The session's age then counts from that heartbeat.
  :: d_step {
       !ended && !IS_GRANT_USABLE && GRANT.remaining > 0 ->
       released = released | GRANT.released;
       opening_age = GRANT.lease - GRANT.remaining;
#ifndef ACCEPT_EARLIER_HEARTBEAT
       discard_heartbeats()
#endif
     }
  od
}

#define BUILD_INDEX (_pid - 1 - GRANT_COUNT)
#define BUILD BIT(BUILD_INDEX)
#ifdef DISPATCH_BEFORE_COMMIT
#define IS_DISPATCHED (BUILD_INDEX <= committed.funded_count)
#else
#define IS_DISPATCHED (BUILD_INDEX < committed.funded_count)
#endif
#ifdef FORGET_RELEASED_BUILDS
#define IS_UNKNOWN (((running | (reported & ~released)) & BUILD) == 0)
#else
#define IS_UNKNOWN (((running | reported | released) & BUILD) == 0)
#endif

#ifdef IGNORE_WAITING_JOBS
#define AWAITS_JOB (committed.charged != 0)
#else
#define AWAITS_JOB (committed.charged != 0 || committed.funded_count < BUILD_COUNT)
#endif

inline finish_run() {
  committed.charged = committed.charged & ~BUILD;
  build_failed = build_failed || (passed & BUILD) == 0;
#ifdef RELEASE_RUNS_WITH_BUILD
  committed.charged = (build_failed -> 0 : committed.charged);
#endif
  assert(build_failed || AWAITS_JOB || passed == FIRST_BUILDS(BUILD_COUNT))
}

active [BUILD_COUNT] proctype Build() {
end:
  do
  :: d_step {
       committed.lease > 0 && committed.funded_count == BUILD_INDEX ->
       committed.funded_count++; committed.charged = committed.charged | BUILD
     }
  :: d_step {
       IS_DISPATCHED && IS_UNKNOWN && remaining > 0 ->
       assert((started & BUILD) == 0); started = started | BUILD; running = running | BUILD
     }
  // The build finishes, or CancelBuild arrives, possibly before StartBuild.
  :: d_step { IS_DISPATCHED && !ended -> running = running & ~BUILD; reported = reported | BUILD }
#ifdef JOBS
  :: d_step { running & BUILD -> running = running & ~BUILD; reported = reported | BUILD; passed = passed | BUILD }
  :: d_step { reported & committed.charged & BUILD -> finish_run() }
#else
  :: d_step { reported & BUILD -> committed.charged = committed.charged & ~BUILD }
#endif
#ifdef RELEASE_ON_CANCEL_REQUEST
  :: committed.charged = committed.charged & ~BUILD
#endif
  od
}
