/*
 * Raft with the restart gate, incarnation fencing, and the demotion and promotion of members (RestartGate, PollingRound,
 * LogCopier, IncarnationTable, Membership).
 *
 * Checked: a term has at most one leader, no leader lacks an entry that is committed in an earlier term, and member 0 votes
 * only while it holds every committed entry that it acknowledged.
 * Assumed: at any time, a minority of the members have lost synced data and not yet passed the gate.
 *
 * A leader appends one entry when it is elected, and one for each step of a joint consensus. Entries are numbered in the
 * order of their positions, so a log is a set of entries, and comparing two sets as numbers compares their positions.
 * No call has to happen, which covers lost messages and every partition. Any call may happen, which covers relays, because
 * they only forward. A node below its bound may copy any more recent log. A response is counted in a later step than its
 * request, so it may come from a process that has since ended. The process REPLACED is an earlier incarnation of member 0
 * that keeps running; any call to member 0 may reach either process. A leader may demote or promote any peer at any time.
 * Pre-votes only remove behaviours, and are left out. Incarnations are explicit only for member 0; for the others,
 * restart_process applies their effect on polling rounds. link_fault.pml and RestartSimulationTest check liveness, and the latter the rule for a
 * restarted learner, which needs five members.
 *
 * FENCES has the four voters of five members, two of which may lose data. A round may omit the last voter once it is fenced, and
 * each process records the peers whose current process it knows.
 */
// check: pass -DMAX_TERM=2 -DMAX_RESTARTS=2
// check: pass -DMAX_TERM=1 -DMAX_RESTARTS=3
// check: pass -DREPLACEMENT=1 -DMAX_TERM=2 -DMAX_RESTARTS=1
// check: pass -DREPLACEMENT=1 -DMAX_TERM=1 -DMAX_RESTARTS=2
// check: pass -DMEMBERS=5 -DMAX_TERM=1 -DREPLICATION=0
// check: pass -DMAX_CHANGES=1 -DMAX_TERM=2 -DMAX_RESTARTS=1
// long check: pass -DMAX_CHANGES=2 -DINITIAL_VOTERS=3 -DMAX_TERM=2 -DMAX_RESTARTS=1
// check: pass -DMAX_CHANGES=1 -DINITIAL_VOTERS=3 -DMAX_TERM=2 -DMAX_RESTARTS=1
// long check: pass -DMAX_CHANGES=1 -DINITIAL_VOTERS=3 -DREPLACEMENT=1 -DMAX_TERM=2 -DMAX_RESTARTS=1
// check: pass -DFENCES=1 -DMAX_TERM=1 -DMAX_RESTARTS=1
// check: fail -DBUG_FENCE_IGNORED -DFENCES=1 -DMAX_TERM=1 -DMAX_RESTARTS=1
// check: fail -DBUG_NO_GATE
// check: fail -DBUG_VOTE_WHILE_BEHIND -DMAX_RESTARTS=1
// check: fail -DBUG_RELAY_ANSWERS_ITSELF -DMAX_RESTARTS=1
// check: fail -DBUG_SKIP_ONE_VOTER -DMAX_RESTARTS=1
// check: fail -DBUG_OWN_CONFIGURATION -DMAX_CHANGES=1 -DINITIAL_VOTERS=3 -DMAX_RESTARTS=1
// check: fail -DBUG_IGNORE_OLD_VOTERS -DMAX_CHANGES=1 -DMAX_RESTARTS=1
// check: fail -DBUG_NO_GOSSIP -DMAX_CHANGES=1 -DINITIAL_VOTERS=3 -DREPLACEMENT=1 -DMAX_RESTARTS=1
// check: fail -DBUG_NO_FENCING -DREPLACEMENT=1 -DMAX_RESTARTS=1
// check: fail -DBUG_UNSTABLE_ROUND -DMEMBERS=5 -DMAX_TERM=1 -DREPLICATION=0
// check: fail -DBUG_PASS_BEFORE_SYNC -DBUG_IGNORE_STORED_TERM -DMAX_TERM=1 -DMAX_RESTARTS=3

#ifndef FENCES
#define FENCES 0
#endif
#ifndef MEMBERS
#define MEMBERS (3 + FENCES)
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef REPLICATION
#define REPLICATION 1 /* 0 checks elections only */
#endif
#ifndef REPLACEMENT
#define REPLACEMENT 0 /* 1 lets the first restart leave the old process running */
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 0 /* demotions and promotions */
#endif
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS ALL_MEMBERS
#endif

#define REPLACED MEMBERS
#define PROCESSES (MEMBERS + REPLACEMENT)
#define BIT(n) (1 << (n))
#define ALL_MEMBERS (BIT(MEMBERS) - 1)
#define MEMBER(p) ((p) % MEMBERS)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define IS_MAJORITY(s, members) (COUNT((s) & (members)) > COUNT(members) / 2)

/* Entries are numbered from 1 to at most 12. */
#define ENTRIES_PER_TERM (1 + 2 * MAX_CHANGES)
#define FIRST_ENTRY(term) (((term) - 1) * ENTRIES_PER_TERM + 1)
#define LAST_OF_FOUR(log, n) (((log) >> (n) > 0) + ((log) >> (n) > 1) + ((log) >> (n) > 3) + ((log) >> (n) > 7))
#define LAST_ENTRY(log) (LAST_OF_FOUR(log, 1) + LAST_OF_FOUR(log, 5) + LAST_OF_FOUR(log, 9))
/* The two sets are equal unless the configuration is joint. */
#define NEW_VOTERS(log) new_voters[LAST_ENTRY(log)]
#define OLD_VOTERS(log) old_voters[LAST_ENTRY(log)]
#define IS_QUORUM(s, log) (IS_MAJORITY(s, NEW_VOTERS(log)) && IS_MAJORITY(s, OLD_VOTERS(log)))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define ABSENT 0
#define UNBOUNDED 1
#define BOUNDED 2
#define PASSED 3

typedef Process {
  byte term, role;
  byte vote;      /* the set that holds the member voted for in `term` */
  byte responses; /* the members that granted a vote, or acknowledged the leader's last entry */
  short log, synced_log, bound_log, round_log;
  byte gate, bound_term, polled, round_term;
#if FENCES
  byte known, fenced;     /* the members whose current process this one knows, and refuses */
  byte omitted;           /* the member that the round omits */
#endif
  byte incarnation;       /* of a process of member 0; 0 until it has claimed one */
  byte known_incarnation  /* the latest of member 0 that this process knows */
};

Process node[PROCESSES];
byte restart_count, change_count;
byte lossy_members; /* lost synced data, and have not passed the gate since */
byte elected_terms;
byte new_voters[FIRST_ENTRY(MAX_TERM + 1)] = INITIAL_VOTERS, old_voters[FIRST_ENTRY(MAX_TERM + 1)] = INITIAL_VOTERS;
short committed_entries;
short acknowledged_entries; /* committed with the acknowledgement of member 0 */
short omitted_entries;      /* absent from the log of a leader of a later term */
hidden byte member, granted, entry, followers;

#define SELF node[_pid]
#define IS_ACTIVE(p) (node[p].gate >= BOUNDED)
#ifdef BUG_NO_FENCING
#define ACCEPTS(p, q) true
#else
#define ACCEPTS(p, q) (!REPLACEMENT || MEMBER(q) != 0 || node[q].incarnation >= MAX(1, node[p].known_incarnation))
#endif
#if FENCES && !defined(BUG_FENCE_IGNORED)
#define IS_FENCED(p, q) (node[p].fenced & BIT(q))
#else
#define IS_FENCED(p, q) false
#endif
#define IS_PEER(q) (MEMBER(q) != MEMBER(_pid) && node[q].gate != ABSENT)
/* The callee merges the caller's incarnations before it handles the request. */
#define CAN_CALL(q) (IS_PEER(q) && IS_ACTIVE(q) && ACCEPTS(q, _pid) && ACCEPTS(_pid, _pid) && !IS_FENCED(q, _pid))

inline raise_term(p, new_term) {
  if
  :: new_term > node[p].term -> node[p].term = new_term; node[p].role = FOLLOWER; node[p].vote = 0; node[p].responses = 0
  :: else
  fi
}

inline clear_round(p) {
  node[p].polled = 0; node[p].round_term = 0; node[p].round_log = 0
}

inline learn_incarnation(p, source) {
  if
  :: node[p].known_incarnation < node[source].known_incarnation ->
    node[p].known_incarnation = node[source].known_incarnation; clear_round(p)
  :: else
  fi
}

inline check_voter(p) {
  assert(p != 0 || !(acknowledged_entries & ~node[p].log))
}

inline append_entry(number, new_set, old_set) {
  entry = number;
  new_voters[entry] = new_set; old_voters[entry] = old_set;
  SELF.log = SELF.log | REPLICATION * BIT(entry); SELF.responses = 0
}

/* A refusal carries the higher of the callee's term and its bound's term. */
inline receive_response(q) {
  if
  :: ACCEPTS(_pid, q) && granted -> SELF.responses = SELF.responses | BIT(MEMBER(q))
  :: ACCEPTS(_pid, q) && !granted -> raise_term(_pid, node[q].term); raise_term(_pid, node[q].bound_term)
  :: else
  fi;
#ifndef BUG_NO_GOSSIP
  learn_incarnation(q, _pid); learn_incarnation(_pid, q)
#endif
}

#ifdef BUG_VOTE_WHILE_BEHIND
#define CAN_VOTE(q) (SELF.log >= node[q].bound_log)
#else
#define CAN_VOTE(q) (node[q].log >= node[q].bound_log)
#endif

inline request_vote(q) {
  granted = false;
  if
  :: SELF.term > node[q].bound_term && CAN_VOTE(q) ->
    check_voter(q);
    raise_term(q, SELF.term);
    /* SOFAJRaft repeats a vote for the same member without comparing logs. */
    granted = node[q].term == SELF.term &&
      (node[q].vote == BIT(MEMBER(_pid)) || (node[q].vote == 0 && SELF.log >= node[q].log));
    node[q].vote = (granted -> BIT(MEMBER(_pid)) : node[q].vote)
  :: else
  fi;
  receive_response(q)
}

/* The callee acknowledges only what it has synced. */
inline append_entries(q) {
  granted = false;
  if
  :: SELF.term >= node[q].bound_term && SELF.term >= node[q].term ->
    raise_term(q, SELF.term);
    node[q].role = FOLLOWER; node[q].responses = 0;
    node[q].log = SELF.log;
    granted = node[q].synced_log == SELF.log
  :: else
  fi;
  receive_response(q)
}

/* The copy acknowledges nothing. */
inline copy_log(q) {
  raise_term(_pid, node[q].term); SELF.log = node[q].log
}

/* Incarnations are in units of 4. The low bits decide ties, here in favour of the earlier process. */
inline claim_incarnation() {
  for (member : 1 .. MEMBERS - 1) {
    SELF.known_incarnation = MAX(SELF.known_incarnation, node[member].known_incarnation)
  }
  SELF.incarnation = (SELF.known_incarnation / 4 + 1) * 4 + MAX_RESTARTS - restart_count;
  SELF.known_incarnation = SELF.incarnation
}

inline complete_round() {
#ifndef BUG_IGNORE_STORED_TERM
  SELF.round_term = MAX(SELF.round_term, SELF.term);
#endif
#ifndef BUG_NO_GATE
  SELF.bound_term = (SELF.gate == UNBOUNDED -> SELF.round_term : SELF.bound_term);
  SELF.bound_log = (SELF.gate == UNBOUNDED || SELF.round_log < SELF.bound_log -> SELF.round_log : SELF.bound_log);
#endif
  SELF.gate = BOUNDED;
  clear_round(_pid)
}

#if FENCES
/* The fence has no effect on a process that this one does not know. */
inline fence_peer(q) {
  SELF.omitted = BIT(q); SELF.fenced = SELF.fenced | (SELF.known & BIT(q)); clear_round(_pid)
}

/* The answer counts only if it names no unknown process, and beside a fence only if the peer has passed its gate. */
inline exchange_fences(q) {
  granted = !(node[q].known & ~SELF.known);
  node[q].known = node[q].known | SELF.known; node[q].fenced = node[q].fenced | SELF.fenced;
  SELF.known = node[q].known; SELF.fenced = node[q].fenced;
  if
  :: !granted -> SELF.omitted = 0; clear_round(_pid)
  :: else -> granted = !SELF.omitted || (node[q].gate == PASSED && SELF.omitted != BIT(q))
  fi
}
#define OMITTED SELF.omitted
#else
#define OMITTED 0
#endif

inline poll_peer(q) {
  learn_incarnation(q, _pid);
  granted = true;
#if FENCES
  exchange_fences(q);
#endif
  if
  :: granted && node[q].known_incarnation == SELF.known_incarnation && ACCEPTS(_pid, q) ->
    SELF.round_term = (SELF.gate == UNBOUNDED -> MAX(SELF.round_term, node[q].term) : 0);
    SELF.round_log = MAX(SELF.round_log, node[q].log);
    SELF.polled = SELF.polled | BIT(MEMBER(q));
#ifdef BUG_RELAY_ANSWERS_ITSELF
    SELF.polled = SELF.polled | (node[q].gate == PASSED -> ALL_MEMBERS : 0);
#endif
    if
    :: (SELF.polled | OMITTED | BIT(MEMBER(_pid))) == ALL_MEMBERS -> complete_round()
    :: else
    fi
  :: else -> SELF.known_incarnation = node[q].known_incarnation; clear_round(_pid)
  fi
}

inline pass_gate() {
#ifndef BUG_PASS_BEFORE_SYNC
  SELF.synced_log = SELF.log;
#endif
  SELF.gate = PASSED; SELF.bound_log = 0;
#if FENCES
  SELF.omitted = 0;
#endif
  lossy_members = lossy_members & ~BIT(_pid);
  clear_round(_pid)
}

inline restart_process() {
#if REPLACEMENT
  if
  :: restart_count == 0 ->
    node[REPLACED].term = SELF.term; node[REPLACED].role = SELF.role; node[REPLACED].vote = SELF.vote;
    node[REPLACED].responses = SELF.responses; node[REPLACED].log = SELF.log; node[REPLACED].synced_log = SELF.synced_log;
    node[REPLACED].gate = PASSED; node[REPLACED].incarnation = 1; node[REPLACED].known_incarnation = 1
  :: else
  fi;
#endif
  restart_count++;
  SELF.role = FOLLOWER; SELF.responses = 0; SELF.log = SELF.synced_log;
  SELF.gate = UNBOUNDED; SELF.bound_term = 0; SELF.bound_log = 0;
  SELF.incarnation = 0;
#if FENCES
  for (member : 0 .. MEMBERS - 1) {
    node[member].known = node[member].known & ~BIT(_pid); node[member].fenced = node[member].fenced & ~BIT(_pid)
  }
  SELF.known = SELF.known | BIT(_pid); SELF.omitted = 0;
#elif !defined(BUG_UNSTABLE_ROUND)
  /* A round that has begun and still lacks this member's answer will be unstable. */
  for (member : 0 .. MEMBERS - 1) {
    if
    :: !(node[member].polled & BIT(_pid)) -> clear_round(member)
    :: else
    fi
  }
#endif
  clear_round(_pid)
}

/* Restarts with the disk as it was in `old_term`, before any vote in it. Term 0 is an empty disk. */
inline roll_back_disk(old_term) {
  restart_process();
  lossy_members = lossy_members | BIT(_pid);
  SELF.term = old_term; SELF.vote = 0;
  SELF.log = (old_term > 0 -> SELF.log & (BIT(FIRST_ENTRY(MAX(1, old_term))) - 1) : 0); SELF.synced_log = SELF.log;
#if FENCES
  SELF.known = BIT(_pid); SELF.fenced = 0;
#endif
  SELF.known_incarnation = 0
}

/* Members are symmetric, so the Nth restart is of one of the first N. */
#define CAN_RESTART (SELF.gate != ABSENT && restart_count < MAX_RESTARTS && _pid <= restart_count && _pid < MEMBERS)
#define CAN_LOSE_DATA (CAN_RESTART && 2 * COUNT(lossy_members | BIT(_pid)) < MEMBERS + FENCES)
#define FOLLOWS(m, q) ((m) < MEMBERS && node[(m) % MEMBERS].term <= node[q].term && \
  node[(m) % MEMBERS].bound_term <= node[q].term && IS_ACTIVE((m) % MEMBERS) && ACCEPTS((m) % MEMBERS, q) && \
  !IS_FENCED((m) % MEMBERS, q) -> BIT(m) : 0)
/* The leader q has committed in its term and counts this process as a voter; this process has its log and reaches the bound. */
#define CAN_READ(q) (SELF.gate == BOUNDED && SELF.log >= SELF.bound_log && node[q].role == LEADER && \
  ACCEPTS(q, _pid) && ACCEPTS(_pid, q) && SELF.log == node[q].log && (ALL_VOTERS(SELF.log) & BIT(_pid)) && \
  (committed_entries & BIT(FIRST_ENTRY(node[q].term))))
#define CAN_COPY(q) (SELF.role == FOLLOWER && SELF.log < SELF.bound_log && node[q].log > SELF.log && IS_PEER(q))

/* A read succeeds if a majority of the new voters confirms the leader q. */
inline read_index(q) {
  followers = FOLLOWS(0, q) | FOLLOWS(1, q) | FOLLOWS(2, q) | FOLLOWS(3, q) | FOLLOWS(4, q) | BIT(MEMBER(q));
  if
  :: IS_MAJORITY(followers, NEW_VOTERS(SELF.log)) -> pass_gate()
  :: else
  fi
}

#define ALL_VOTERS(log) (NEW_VOTERS(log) | OLD_VOTERS(log))
#if defined(BUG_SKIP_ONE_VOTER)
#define REQUIRED_MEMBERS 0
#elif defined(BUG_OWN_CONFIGURATION)
#define REQUIRED_MEMBERS ALL_VOTERS(SELF.log)
#elif defined(BUG_IGNORE_OLD_VOTERS)
#define REQUIRED_MEMBERS NEW_VOTERS(MAX(SELF.log, SELF.round_log))
#else
#define REQUIRED_MEMBERS ALL_VOTERS(MAX(SELF.log, SELF.round_log))
#endif
#define CAN_CAMPAIGN (NEW_VOTERS(SELF.log) & OLD_VOTERS(SELF.log) & BIT(MEMBER(_pid)))
#define HAS_COMMITTED_LOG (MAX_CHANGES && SELF.role == LEADER && (committed_entries & BIT(LAST_ENTRY(SELF.log))))
#define IS_JOINT (NEW_VOTERS(SELF.log) != OLD_VOTERS(SELF.log))
/* At most one member is a learner. */
#define CAN_CHANGE(q) (change_count < MAX_CHANGES && (q) < MEMBERS && IS_PEER(q) && HAS_COMMITTED_LOG && !IS_JOINT && \
  (NEW_VOTERS(SELF.log) | BIT(q)) == ALL_MEMBERS)
#define IS_POLLING ((SELF.gate == UNBOUNDED && ACCEPTS(_pid, _pid)) || SELF.bound_log > 0)
#define CALLS_TO(q) \
  :: d_step { SELF.role == CANDIDATE && SELF.term > SELF.bound_term && CAN_CALL(q) -> request_vote(q) } \
  :: d_step { REPLICATION && SELF.role == LEADER && CAN_CALL(q) -> append_entries(q) } \
  :: d_step { IS_POLLING && IS_PEER(q) && !(SELF.polled & BIT(MEMBER(q))) -> poll_peer(q) } \
  :: d_step { CAN_READ(q) -> read_index(q) } \
  :: d_step { CAN_COPY(q) -> copy_log(q) } \
  :: d_step { CAN_CHANGE(q) -> \
       change_count++; append_entry(LAST_ENTRY(SELF.log) + 1, NEW_VOTERS(SELF.log) ^ BIT(q), NEW_VOTERS(SELF.log)) }

active [PROCESSES] proctype coordinator() {
end:
  do
  :: d_step { IS_ACTIVE(_pid) && MAX(SELF.term, SELF.bound_term) < MAX_TERM && SELF.log >= SELF.bound_log && CAN_CAMPAIGN ->
       check_voter(_pid);
       SELF.term = MAX(SELF.term, SELF.bound_term) + 1; SELF.role = CANDIDATE; SELF.synced_log = SELF.log;
       SELF.vote = BIT(MEMBER(_pid)); SELF.responses = SELF.vote }
  :: d_step { SELF.role == CANDIDATE && IS_QUORUM(SELF.responses, SELF.log) ->
       assert(!(elected_terms & BIT(SELF.term)));
       elected_terms = elected_terms | BIT(SELF.term);
       omitted_entries = omitted_entries | ((BIT(FIRST_ENTRY(SELF.term)) - 2) & ~SELF.log);
       assert(!(committed_entries & omitted_entries));
       SELF.role = LEADER; append_entry(FIRST_ENTRY(SELF.term), NEW_VOTERS(SELF.log), OLD_VOTERS(SELF.log)) }
  :: d_step { HAS_COMMITTED_LOG && IS_JOINT -> append_entry(LAST_ENTRY(SELF.log) + 1, NEW_VOTERS(SELF.log), NEW_VOTERS(SELF.log)) }
  :: d_step { SELF.polled && !(REQUIRED_MEMBERS & ~(SELF.polled | BIT(MEMBER(_pid)))) -> complete_round() }
  :: d_step { SELF.synced_log != SELF.log ->
       SELF.synced_log = SELF.log;
       SELF.responses = SELF.responses | (SELF.role == LEADER -> BIT(MEMBER(_pid)) : 0) }
  :: d_step { SELF.role == LEADER && IS_QUORUM(SELF.responses, SELF.log) ->
       entry = LAST_ENTRY(SELF.log);
       committed_entries = committed_entries | BIT(entry);
       acknowledged_entries = acknowledged_entries | (SELF.responses & 1) * BIT(entry);
#if FENCES
       assert(!IS_ACTIVE(0) || node[0].log < node[0].bound_log || !(acknowledged_entries & ~node[0].log));
#endif
       assert(!(committed_entries & omitted_entries)) }
  :: d_step { CAN_RESTART && !(REPLACEMENT && restart_count == 0) -> restart_process() }
  :: d_step { CAN_LOSE_DATA -> roll_back_disk(0) }
  :: d_step { CAN_LOSE_DATA && SELF.term > 0 -> roll_back_disk(SELF.term) }
  :: d_step { SELF.gate == UNBOUNDED && !ACCEPTS(_pid, _pid) -> claim_incarnation() }
#if FENCES
  :: d_step { SELF.gate == UNBOUNDED && !SELF.omitted && _pid != MEMBERS - 1 -> fence_peer(MEMBERS - 1) }
#endif
  CALLS_TO(0)
  CALLS_TO(1)
  CALLS_TO(2)
#if PROCESSES > 3
  CALLS_TO(3)
#endif
#if PROCESSES > 4
  CALLS_TO(4)
#endif
#if PROCESSES > 5
  CALLS_TO(5)
#endif
  od
}

init {
  d_step {
    for (member : 0 .. MEMBERS - 1) { node[member].gate = PASSED; node[member].known_incarnation = REPLACEMENT }
#if FENCES
    for (member : 0 .. MEMBERS - 1) { node[member].known = ALL_MEMBERS }
#endif
    node[0].incarnation = REPLACEMENT
  }
}
