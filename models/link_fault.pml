/*
 * The availability of three members with one faulty link (PeerStateClient, PollingRound, RestartGate, LeadershipTransfer).
 * restart_gate.pml checks the safety of the same rules.
 *
 * Checked: when no rule can make progress, a leader commits if two running members are connected, and three running members
 * all vote and have every commit. A faulty link alone never demotes a member.
 * Assumed: a restart or death occurs only when no rule can make progress, except that a member may die as soon as every restarted
 * one has a bound. A restarted member may be down for long enough to be demoted; the next death then waits for its promotion.
 *
 * The link between members 0 and 1 may fail at any time, and stays down. Logs are abstracted to whether a member lags behind the
 * last commit.
 */
// check: pass
// check: fail -DBUG_DEMOTE_WITHOUT_RELAY
// check: fail -DBUG_GATE_WITHOUT_RELAY
// check: fail -DBUG_COPY_NEEDS_EVERY_VOTER
// check: fail -DBUG_NO_TRANSFER
// check: fail -DBUG_NO_RAFT_RELAY

#define MAX_RESTARTS 3
#define NONE 3

#define UNBOUNDED 0
#define BOUNDED 1

bool running[3] = true, lagging[3], link_failed;
/* A lagging member that has restarted has not reached its bound, and so may not vote. */
bool below_bound[3];
byte gate[3] = BOUNDED;
byte leader = NONE, learner = NONE, stopped = NONE, dead = NONE;
byte restart_count;

#define THIRD(p, q) (3 - (p) - (q))
#define LINKED(p, q) (running[p] && running[q] && !(link_failed && (p) + (q) == 1))
#define RELAYED(p, q) (LINKED(p, THIRD(p, q)) && LINKED(THIRD(p, q), q))
#define ANSWERS(p, q) (LINKED(p, q) || RELAYED(p, q))

#ifdef BUG_DEMOTE_WITHOUT_RELAY
#define IS_RESPONSIVE(p, q) LINKED(p, q)
#else
#define IS_RESPONSIVE(p, q) ANSWERS(p, q)
#endif
#ifdef BUG_GATE_WITHOUT_RELAY
#define IS_POLLED(p, q) (LINKED(p, q) || learner == (q))
#else
#define IS_POLLED(p, q) (ANSWERS(p, q) || learner == (q))
#endif
#define HAS_COMPLETE_ROUND(p) (IS_POLLED(p, ((p) + 1) % 3) && IS_POLLED(p, ((p) + 2) % 3))
#ifdef BUG_COPY_NEEDS_EVERY_VOTER
#define MAY_COPY(p) (HAS_COMPLETE_ROUND(p) && leader == NONE)
#else
#define MAY_COPY(p) (leader == NONE || !LINKED(p, leader % 3))
#endif
#ifdef BUG_NO_TRANSFER
#define TRANSFERS false
#else
#define TRANSFERS true
#endif

#ifdef BUG_NO_RAFT_RELAY
#define CARRIES_RAFT(p, q) LINKED(p, q)
#else
#define CARRIES_RAFT(p, q) (LINKED(p, q) || (RELAYED(p, q) && learner != NONE))
#endif

#define IS_ACTIVE_VOTER(p) (running[p] && gate[p] == BOUNDED && learner != (p))
#define FORMS_QUORUM(p, q) (IS_ACTIVE_VOTER(p) && IS_ACTIVE_VOTER(q) && CARRIES_RAFT(p, q))
#define HAS_QUORUM(p) (FORMS_QUORUM(p, ((p) + 1) % 3) || FORMS_QUORUM(p, ((p) + 2) % 3))
#define CAN_WIN(p, q) (FORMS_QUORUM(p, q) && !lagging[p] && !below_bound[q])

/* The rules of member p towards its peer q. */
#define RULES(p, q) \
  :: d_step { leader == NONE && CAN_WIN(p, q) -> leader = p } \
  :: d_step { leader == p && CARRIES_RAFT(p, q) && gate[q] == BOUNDED && lagging[q] -> lagging[q] = false; below_bound[q] = false } \
  :: d_step { leader == p && HAS_QUORUM(p) && !CARRIES_RAFT(p, q) && !lagging[q] && !lagging[THIRD(p, q)] -> lagging[q] = true } \
  :: d_step { running[p] && gate[p] == BOUNDED && below_bound[p] && MAY_COPY(p) && LINKED(p, q) && !lagging[q] -> \
       below_bound[p] = false; lagging[p] = false } \
  :: d_step { leader == p && learner == NONE && !IS_RESPONSIVE(p, q) && FORMS_QUORUM(p, THIRD(p, q)) && !lagging[THIRD(p, q)] -> \
       assert(!running[q]); learner = q } \
  :: d_step { leader == p && learner == q && HAS_QUORUM(p) && CARRIES_RAFT(p, q) && gate[q] == BOUNDED && !lagging[q] -> learner = NONE } \
  :: d_step { TRANSFERS && leader == p && learner != q && !LINKED(p, q) && RELAYED(p, q) && CAN_WIN(THIRD(p, q), p) -> leader = THIRD(p, q) }

#define MEMBER_RULES(p) \
  RULES(p, ((p) + 1) % 3) \
  RULES(p, ((p) + 2) % 3) \
  :: d_step { leader == p && !HAS_QUORUM(p) -> leader = NONE } \
  :: d_step { running[p] && gate[p] == UNBOUNDED && HAS_COMPLETE_ROUND(p) -> gate[p] = BOUNDED; below_bound[p] = lagging[p] }

inline stop_member(p) {
  running[p] = false;
  leader = (leader == p -> NONE : leader)
}

#define EVERY_MEMBER_HAS_BOUND (gate[0] == BOUNDED && gate[1] == BOUNDED && gate[2] == BOUNDED)
#define CAN_FAIL (stopped == NONE && dead == NONE)

inline kill_any_member() {
  select(dead : 0 .. 2);
  stop_member(dead)
}

inline start_stopped_member() {
  running[stopped] = true; gate[stopped] = UNBOUNDED; stopped = NONE
}

/* The faults that need not wait until no rule can make progress. */
inline inject_early_fault() {
  if
  :: !link_failed -> link_failed = true
  :: stopped != NONE -> start_stopped_member()
  :: stopped != NONE && !lagging[(stopped + 1) % 3] && !lagging[(stopped + 2) % 3] -> lagging[stopped] = true
  :: CAN_FAIL && EVERY_MEMBER_HAS_BOUND && learner == NONE -> kill_any_member()
  :: skip
  fi
}

active proctype cluster() {
  do
  :: if
     MEMBER_RULES(0)
     MEMBER_RULES(1)
     MEMBER_RULES(2)
     :: else -> atomic {
          assert(leader != NONE || !(LINKED(0, 1) || LINKED(0, 2) || LINKED(1, 2)));
          assert(!(running[0] && running[1] && running[2]) || (learner == NONE && !lagging[0] && !lagging[1] && !lagging[2]));
          if
          :: CAN_FAIL && restart_count < MAX_RESTARTS -> restart_count++; select(stopped : 0 .. 2); stop_member(stopped)
          :: CAN_FAIL -> kill_any_member()
          :: skip
          fi
        }
     fi;
     atomic { inject_early_fault() }
  od
}
