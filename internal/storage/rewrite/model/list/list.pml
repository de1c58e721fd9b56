/* The list of a seal's stripes, which ../seal.pml takes to be right. Some pieces are dealt into stripes of two, in several tries.
   At each try any stripe may seem unsound, as while one of its nodes restarts, and any new one may fail.
   The collector keeps only the files that the list names, so a stripe that is listed in part protects nothing.
   Checked: once the spare has gone, every piece is in a whole stripe. With LIVE, a try in which nothing fails is also committed.
   Each BREAK_ flag removes one rule. With OLD, the first seal is that of a release which had none of them. */
#ifndef PIECES
#define PIECES 3
#endif
#ifndef TRIES
#define TRIES 3
#endif
#define STRIPES (1 + TRIES * ((PIECES + 1) / 2))
#define IN(set, p) ((set) >> (p) & 1)

byte listed[PIECES];   /* the stripe of each piece, or 0 */
byte members[STRIPES]; /* the pieces that each was written with */
byte made;             /* stripes, in this seal */
byte partial;          /* the pieces whose stripes are listed in part */
byte redo, dealt, try, p, q;
bool old, failed;

inline findPartial() {
	d_step {
		partial = 0;
		for (p : 0 .. PIECES - 1) {
			for (q : 0 .. PIECES - 1) {
				partial = partial | (IN(members[listed[p]], q) && listed[q] != listed[p]) << p
			}
		}
		p = 0; q = 0
	}
}

/* Moves any piece of redo into the stripe that is being dealt. */
inline take() {
	select (p : 0 .. PIECES - 1);
	do :: !IN(redo, p) -> p = (p + 1) % PIECES :: else -> break od;
	redo = redo & ~(1 << p); dealt = dealt | 1 << p
}

/* One try: encodeRest. */
inline encodeRest() {
	findPartial();
	atomic {
#ifndef BREAK_REDEAL
		redo = (old -> 0 : partial);
#endif
		for (q : 0 .. made) {
			if
			:: q > 0 /* it is sound */
			:: for (p : 0 .. PIECES - 1) { redo = redo | (listed[p] == q) << p }
			fi
		}
		failed = false;
		do
		:: redo == 0 -> break
		:: else ->
			take();
			if :: redo -> take() :: else fi;
			if
			:: failed = true
			:: made++; members[made] = dealt; for (p : 0 .. PIECES - 1) { listed[p] = (IN(dealt, p) -> made : listed[p]) }
			fi;
			dealt = 0
		od
	}
}

init {
#ifdef OLD
	old = true;
#endif
seal:	made = 0;
	d_step { for (p : 0 .. PIECES - 1) { listed[p] = 0 }; for (q : 0 .. STRIPES - 1) { members[q] = 0 }; try = 0 }
	do
	:: try++; encodeRest();
	   if :: !failed -> break :: failed && try == TRIES -> goto quit :: else fi
	od;
	skip;
	findPartial();
#ifndef BREAK_COMMIT
	if /* AddStripes */
	:: partial && !old ->
#ifdef LIVE
		printf("a seal is refused though its last try succeeded\n"); assert(false);
#endif
		goto quit
	:: else
	fi;
#endif
	old = false; /* the upgrade takes back every proof */
#ifndef BREAK_PROOF
	if :: partial -> goto seal :: else fi;
#endif
	if :: partial -> printf("rows have no parity and no spare\n"); assert(false) :: else fi;
quit:	skip
}
