/*
 * A model of a catalog's first founding, and of nodes that are set up again from their first images (docs/catalog.md), for spin.
 * Each of three nodes has a system disk, with its mark and the catalog that it belongs to, and a disk for its log, which may be unmounted.
 * It asserts that a second catalog is founded only if no node and no administrator shows a trace of the first, and then only by
 * an order. It also asserts that no log of one catalog is deleted for another, and that a catalog in which something was done never gives way by itself.
 *
 *   NO_LEAVE, SILENT, PRUNE_RIVALS, ANY_YIELDS   each break one rule on purpose
 *   REACH   fails once a second catalog has given way, to show that a search gets that far
 */
#define NODES 3

/* Catalogs are numbered from 1. own has the catalog of the log on a node's proper disk, and spare that of the one on its system disk. */
byte catalogs, belongs[NODES], own[NODES], spare[NODES], i;
bool marked[NODES] = true, mounted[NODES] = true, up[NODES], used[3];
/* The administrator's directory remembers the first catalog that answers it. Nodes keep its leave only in memory. */
bool remembers, ordered;

#define SEEN(n)		(mounted[n] -> own[n] : 0)
#define NEW(n)		(up[n] && marked[n] && belongs[n] == 0 && SEEN(n) == 0)
#define RIVALS(n)	(belongs[n] != 0 && SEEN(n) != 0 && SEEN(n) != belongs[n])
#ifdef SILENT
#define AGREES(n)	(NEW(n) || !up[n] && n == 2)
#else
#define AGREES(n)	NEW(n)
#endif
#ifdef NO_LEAVE
#define ALLOWED		true
#else
#define ALLOWED		ordered
#endif
#ifdef PRUNE_RIVALS
#define MAY_USE(n)	true
#else
#define MAY_USE(n)	!RIVALS(n)
#endif
#ifdef ANY_YIELDS
#define YIELDS(c)	true
#else
#define YIELDS(c)	!used[c]
#endif

#define NODE(n) \
	:: d_step { up[n] -> up[n] = false } \
	:: d_step { mounted[n] = !mounted[n] } \
	:: d_step { !up[n] -> marked[n] = true; belongs[n] = 0; spare[n] = 0 } \
	:: d_step { !up[n] && !RIVALS(n) -> up[n] = true; belongs[n] = (belongs[n] == 0 -> SEEN(n) : belongs[n]) } \
	:: d_step { !up[n] && RIVALS(n) && YIELDS(belongs[n]) -> assert(!used[belongs[n]] && !REACHED); spare[n] = 0; belongs[n] = own[n] } \
	:: d_step { up[n] && belongs[n] != 0 && !mounted[n] -> spare[n] = belongs[n] } \
	:: d_step { up[n] && belongs[n] != 0 && mounted[n] && MAY_USE(n) -> assert(own[n] == 0 || own[n] == belongs[n]); own[n] = belongs[n]; spare[n] = 0 } \
	:: d_step { up[n] && belongs[n] != 0 -> used[belongs[n]] = true } \
	:: d_step { up[n] && belongs[n] != 0 -> remembers = true }
#ifdef REACH
#define REACHED true
#else
#define REACHED false
#endif

active proctype cluster() {
end:	do
	NODE(0) NODE(1) NODE(2)
	:: d_step { !remembers && (up[0] || up[1] || up[2]) && (NEW(0) || !up[0]) && (NEW(1) || !up[1]) && (NEW(2) || !up[2]) && catalogs < 2 -> ordered = true }
	:: d_step { ALLOWED && AGREES(0) && AGREES(1) && AGREES(2) && catalogs < 2 ->
		assert(catalogs == 0 || ordered);
		catalogs++; ordered = false;
		for (i : 0 .. NODES - 1) {
			assert(belongs[i] == 0 && SEEN(i) == 0);
			if :: up[i] -> belongs[i] = catalogs; marked[i] = false :: else fi
		};
		i = 0 }
	od
}
