/* One recording of two pieces is sealed into a 2+M stripe, while nodes crash or lose their disks, the stripe's group
   moves, the sealer loses its lease, the collector deletes, and the recording is purged. Each step is one call or
   one transaction. A node fails only when the cluster's own answer says that it can be spared.
   Checked in every state: the rows can be read, and a home that is not in doubt has its file.
   Checked at rest: nothing is in doubt, missing or left over. Each BREAK_ flag removes one rule, and with
   ONLY_LOSS only lost rows count. It leaves out labels, rot, readers, appends and restores, which faults/sim has.
   list/list.pml has the dealing of pieces into several stripes. */
#ifndef M
#define M 2
#endif
#ifndef FAULTS
#define FAULTS 3
#endif
#ifndef MOVES
#define MOVES 2
#endif
#define K 2
#define W (K + M)
#define N (W + 1)
#define NONE 9

/* Piece p was ingested to nodes p and p + 1. Role p of the stripe is a link to its first copy. */
#define OLD(p) (1 << (p))
#define ROLE(r) (4 << (r))
byte disk[N];
byte down, doubt; /* sets of nodes */
byte leaving = NONE; /* the node that is deleting a stray, and takes no files meanwhile */

/* The catalog. */
byte home[W], moves, nextRole = NONE, nextNode = NONE;
bool listed = true, oldHeld = true, sealed, live;
/* Revisions are kept only as "has changed since it was read": the epoch, the start of a move's target, and that of an audited node. */
bool newEpoch, targetStarted, auditedStarted;
byte audited = NONE;

#define IN(set, n) ((set) >> (n) & 1)
#define UP(n) (!IN(down, n))
#define OVER(f, a) (f(0, a) + f(1, a) + f(2, a) + (W > 3 -> f(W - 1, a) : 0))
#define ON(n, off) (n < N && !IN(off, n) -> disk[n % N] : 0)
#define FILES(off) (ON(0, off) | ON(1, off) | ON(2, off) | ON(3, off) | ON(4, off))
#define ROLES(off) ((sealed -> FILES(off) >> 2 : 0) | (oldHeld -> FILES(off) & 3 : 0))
#define BIT(r, set) IN(set, r)
#define DECODES(off) (OVER(BIT, ROLES(off)) >= K)
#define CAN_MAKE(r) (IN(ROLES(down), r) || DECODES(down))
#define HAS(r) (disk[home[r]] & ROLE(r))
#define OUT(r, set) IN(set, home[r])
#define HOLE(r, set) (!HAS(r) && !IN(set, home[r]))
#define IS_HOME(n) (OVER(OUT, (1 << (n))) > 0)
#define OLD_HOLE(n, p) (!(disk[n] & OLD(p)) && !IN(doubt, n))

/* The one answer to "is it safe?": every group still has k homes that are not in doubt. */
#define PAIRS_DO(set) (((set) & 3) != 3 && ((set) & 6) != 6)
#ifdef BREAK_SPARE_COUNTS
#define SAFE(set) (sealed && OVER(OUT, set) <= M || oldHeld && !OLD_HOLE(0, 0) && !OLD_HOLE(1, 0) && !OLD_HOLE(1, 1) && !OLD_HOLE(2, 1) && PAIRS_DO(set))
#else
#define SAFE(set) (sealed -> OVER(OUT, set) <= M : PAIRS_DO(set))
#endif

#define READABLE (!listed || DECODES(0))
#define HONEST (!listed || (sealed -> OVER(HOLE, doubt) == 0 : !(OLD_HOLE(0, 0) || OLD_HOLE(1, 0) || OLD_HOLE(1, 1) || OLD_HOLE(2, 1))))
#define ANY_NODE(n) if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: N > 4 -> n = 4 fi
#define ANY_ROLE(r) if :: r = 0 :: r = 1 :: r = 2 :: W > 3 -> r = 3 fi
#define EACH_NODE(f) :: f(0) :: f(1) :: f(2) :: f(3) :: f(N - 1)

/* The worst case: the files of a freed holding go at once. */
#define FREE_OLD oldHeld = false; disk[0] = disk[0] & 252; disk[1] = disk[1] & 252; disk[2] = disk[2] & 252

proctype faults() {
	byte left = FAULTS;
#define FAIL(n) atomic { left && listed && UP(n) && SAFE((doubt | 1 << (n))) -> left--; down = down | 1 << (n); doubt = doubt | 1 << (n); if :: disk[n] = 0 :: skip fi }
#define RESTART(n) d_step { !UP(n) -> down = down & ~(1 << (n)); newEpoch = live; targetStarted = targetStarted || nextNode == n; auditedStarted = auditedStarted || audited == n }
end:	do
	EACH_NODE(FAIL)
	EACH_NODE(RESTART)
	:: d_step { live -> live = false } /* the sealer does not know */
	:: d_step { listed -> listed = false; sealed = false; left = 0; FREE_OLD }
	:: atomic { down == 0 -> left = 0; break } /* so that the rest can come to an end */
	od
}

proctype sealer() {
	byte r;
	d_step { live = true; r = (moves > 0 -> NONE : 0) }
	do
	:: atomic { r < W && UP(home[r]) && DECODES(down) && moves == 0 -> disk[home[r]] = disk[home[r]] | ROLE(r); r++ }
	:: r == W -> break
	:: r != W -> goto quit
	od;
commit:	atomic {
		if
#ifndef BREAK_LEASE
		:: !live -> goto quit
#endif
#ifndef BREAK_DROP
		:: !listed -> goto quit
#endif
#ifndef BREAK_EPOCH
		:: newEpoch -> newEpoch = false; r = 0
#endif
		:: else -> sealed = true; live = false;
#ifdef BREAK_FREE_AT_COMMIT
			FREE_OLD;
#endif
			goto quit
		fi
	}
	do /* a new epoch: look at the files again */
	:: d_step { r < W && moves == 0 && UP(home[r]) && HAS(r) -> r++ }
	:: r == W -> goto commit
	:: r < W -> goto quit
	od;
quit:	atomic { live = false; r = 0; newEpoch = false }
}

/* The janitor frees the two copies only after the commit, once every home has shown its file. */
proctype release() {
	byte r;
end:	do
	:: d_step { sealed && r < W && UP(home[r]) && HAS(r) -> r++ }
	:: d_step { r == W -> FREE_OLD; r = NONE }
	od
}

proctype collector() {
#define COLLECT(n) d_step { !live && !sealed && UP(n) && disk[n] & 252 -> disk[n] = disk[n] & 3 }
end:	do EACH_NODE(COLLECT) od
}

/* After a start, each home makes what it lacks. The code repairs a spare too, but nothing may rely on that. */
proctype audit() {
#define BEGIN(i) d_step { UP(i) && IN(doubt, i) -> audited = i }
#define LACKS_OLD(p) (oldHeld && !sealed && (audited == p || audited == p + 1) && !(disk[audited] & OLD(p)))
#define LACKS(r) (sealed && home[r] == audited && !HAS(r))
#define MEND_OLD(p) d_step { UP(audited) && LACKS_OLD(p) && FILES(down) & OLD(p) -> disk[audited] = disk[audited] | OLD(p) }
#define MEND(r) d_step { UP(audited) && LACKS(r) && CAN_MAKE(r) && leaving != audited -> disk[audited] = disk[audited] | ROLE(r) }
end:	do
	:: if EACH_NODE(BEGIN) fi;
	   do
	   :: MEND_OLD(0) :: MEND_OLD(1) :: MEND(0) :: MEND(1) :: MEND(2) :: MEND(W - 1)
	   :: UP(audited) && !(LACKS_OLD(0) || LACKS_OLD(1) || LACKS(0) || LACKS(1) || LACKS(2) || LACKS(W - 1)) -> break
	   od;
	   atomic { doubt = (UP(audited) && !auditedStarted -> doubt & ~(1 << audited) : doubt); audited = NONE; auditedStarted = false }
	od
}

/* A repair, drain or rebalance: one role goes to another node. */
proctype mover() {
end:	do
	:: atomic {
		moves < MOVES && listed -> ANY_ROLE(nextRole);
		nextNode = 0; do :: IS_HOME(nextNode) -> nextNode++ :: else -> break od;
		moves++; newEpoch = live
	   }
again:	   atomic { !sealed || UP(nextNode) && leaving != nextNode && CAN_MAKE(nextRole) ->
		targetStarted = false; disk[nextNode] = disk[nextNode] | (sealed -> ROLE(nextRole) : 0) }
	   atomic {
		if
#ifndef BREAK_START
		:: targetStarted -> goto again
#endif
		:: else -> home[nextRole] = nextNode; nextRole = NONE; nextNode = NONE; targetStarted = false; newEpoch = live
		fi
	   }
	od
}

/* A file off its home goes once all homes have shown theirs. */
proctype stray() {
	byte n, f, r, was[W];
#define WANTED(r, i) ((home[r] == i || nextNode == i && nextRole == r) * ROLE(r))
#define STRAYS(i) (disk[i] & 252 & ~OVER(WANTED, i))
#define FIND(i) d_step { sealed && UP(i) && STRAYS(i) && READY -> n = i; f = STRAYS(i); LEAVE; was[0] = home[0]; was[1] = home[1]; was[2] = home[2]; was[W - 1] = home[W - 1] }
#ifdef BREAK_LEAVING
#define LEAVE skip
#else
#define LEAVE leaving = n
#endif
#ifdef BREAK_STRAY
#define READY true
#define SHOWN true
#else
#define READY (OVER(HOLE, 0) == 0 && OVER(OUT, down) == 0)
#define SHOWN (UP(was[r]) && disk[was[r]] & ROLE(r))
#endif
end:	do
	:: if EACH_NODE(FIND) fi;
	   do
	   :: d_step { r < W && SHOWN -> r++ }
	   :: atomic { r < W && !SHOWN -> break }
	   :: atomic { r == W -> disk[n] = (UP(n) -> disk[n] & ~f : disk[n]); break }
	   od;
	   atomic { leaving = NONE; n = 0; f = 0; r = 0; was[0] = 0; was[1] = 0; was[2] = 0; was[W - 1] = 0 }
	od
}

#define TIDY(i) (i >= N || (disk[i % N] & ~(sealed -> OVER(WANTED, i) : (listed -> 3 : 0))) == 0)
init {
	atomic {
		disk[0] = OLD(0); disk[1] = OLD(0) | OLD(1); disk[2] = OLD(1);
		home[0] = 0; home[1] = 1; home[2] = 3; home[W - 1] = W;
		run faults(); run sealer(); run release(); run collector(); run audit(); run mover(); run stray()
	}
	if
	:: atomic { !READABLE -> printf("rows lost\n"); assert(false) }
#ifndef ONLY_LOSS
	:: atomic { !HONEST -> printf("a hole that nobody knows of\n"); assert(false) }
	:: timeout -> printf("at rest\n"); assert(doubt == 0 && nextRole == NONE && (listed || !sealed) && TIDY(0) && TIDY(1) && TIDY(2) && TIDY(3) && TIDY(4))
#endif
	fi
}
