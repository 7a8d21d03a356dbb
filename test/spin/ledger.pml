/*
 * The ledger's protocol for disks that may be old. internal/ledger/rejoin/doc.go describes it.
 *
 * A step is one exchange between two nodes, or one fault, and steps come in any order. So every
 * partition is covered, moving or one-way, and for any length of time. A timeout is a step that is always
 * enabled. A leader keeps the votes and acknowledgements of a node that has since forgotten them.
 *
 * An entry stands for any number of facts, and an append brings a follower all the way. Questions to several
 * nodes are one step: what they answer only grows, and the asker does nothing meanwhile. Rules that only
 * hold a node back further (a peer's contradiction, a witness's word to a node that never stopped) are left out.
 */

/* The bounds of a run. */
#ifndef VOTERS
#define VOTERS 3    /* in the first list */
#endif
#ifndef CHANGE
#define CHANGE 0    /* 1 replaces a scheduler, 2 replaces a witness, 3 removes two schedulers, 4 adds two, 5 begins after two machines were replaced,
                       6 moves a witness to another zone, by dropping one of four and then adding one */
#endif
#ifndef ELECTIONS
#define ELECTIONS 1 /* candidacies, after the first leader's */
#endif
#ifndef WRITES
#define WRITES 1    /* entries, besides the one that each new leader makes */
#endif
#ifndef LOSSES
#define LOSSES 1    /* of schedulers' disks that show a sign */
#endif
#ifndef UNSEEN
#define UNSEEN 0    /* of schedulers' disks that are rolled back with no sign */
#endif
#ifndef RESTARTS
#define RESTARTS 0  /* of schedulers that forget nothing */
#endif
#ifndef CACHE_LOSSES
#define CACHE_LOSSES 1 /* of witnesses' disks, with or without a sign */
#endif

/*
 * Further faults:
 *   FOUNDING     the run begins before the first leader, and once every node may lose its disk at the same time
 *   PERMIT_COPY  the operator has kept a copy of the permit to found, and goes on offering it
 *   ZONE         there are five witnesses, and two lose their disks together. At most one of them shows no sign
 *   DESERTED     clients are told without the witnesses, and no old disk waits out the 50 s
 *
 * Rules that must fail:
 *   RELEASED     those of f08a7e6: no disk is ever in doubt, and timeouts end the waits for witnesses
 *   NO_TICKET    a leader admits and refills without a commit of the others
 *   NO_FENCE     a scheduler only reads the witnesses
 *   ANY_MAJORITY any majority of the witnesses is believed, though one may be old
 *   NO_PERMITS   those of 005dc80: nodes that are all in doubt found a ledger
 *   FILE_PERMITS those of 7e6c6bb: each founder's file has a permit, which comes back with its first file
 *   EARLY_FENCE  those of 7e6c6bb: a disk that may be old takes the witnesses' word at once
 *   SAME_TERM    those of 005dc80: every ledger begins in one term, and has no identity
 *   NO_IDENTITY  ledgers begin in random terms, but are not told apart
 *   ZONE_UNSEEN  with ZONE: neither shows a sign, which is the one case that nothing can prevent
 *   KEEP_TRUST   a founder that is in doubt keeps its vote under a later list
 * OLD_LIST narrows the search to a replaced scheduler that never hears of it, and to a fork under the first list.
 */

#define BIT(n)    (1 << (n))
#define HAS(m, n) (((m) >> (n)) & 1)
#define COUNT(m)  (HAS(m, 0) + HAS(m, 1) + HAS(m, 2) + HAS(m, 3) + HAS(m, 4) + HAS(m, 5))
#define MOST(m, of) (2 * COUNT((m) & (of)) > COUNT(of))
#define FIRST     (BIT(VOTERS) - 1)

/* The lists of members, by revision. A scheduler is a member before it votes. */
#if CHANGE == 0
#define N VOTERS
#define LAST 0
#define ALIKE N /* so many schedulers have the same place in every list */
#define MEMBERS(r) FIRST
#define VOTING(r)  FIRST
#elif CHANGE == 1
#define N (VOTERS + 1)
#define LAST 3
#define ALIKE (VOTERS - 1)
#define MEMBERS(r) (r == 0 -> FIRST : (r < 3 -> BIT(N) - 1 : BIT(N) - 1 - BIT(VOTERS - 1)))
#define VOTING(r)  (r < 2 -> FIRST : MEMBERS(r))
#elif CHANGE == 2 || CHANGE == 6
#define N VOTERS
#define LAST 2
#define ALIKE N
#define MEMBERS(r) FIRST
#define VOTING(r)  FIRST
#elif CHANGE == 3
#define N VOTERS
#define LAST 2
#define ALIKE (VOTERS - 2)
#define MEMBERS(r) (FIRST >> r)
#define VOTING(r)  MEMBERS(r)
#elif CHANGE == 5
#define N 5
#define LAST 1
#define ALIKE 2
#define MEMBERS(r) (r == 0 -> 7 : 28)
#define VOTING(r)  MEMBERS(r)
#else
#define N (VOTERS + 2)
#define LAST 4
#define ALIKE VOTERS
#define MEMBERS(r) (BIT(VOTERS + (r + 1) / 2) - 1)
#define VOTING(r)  (BIT(VOTERS + r / 2) - 1)
#endif

#if CHANGE == 2
#define W 4
#define ALIKE_WITNESSES 2
#define WITNESSES(r) (r == 0 -> 7 : (r == 1 -> 15 : 11))
#elif CHANGE == 5
#define W 5
#define ALIKE_WITNESSES 2
#define WITNESSES(r) MEMBERS(r)
#elif CHANGE == 6
#define W 5
#define ALIKE_WITNESSES 3
#define WITNESSES(r) (r == 0 -> 15 : (r == 1 -> 7 : 23))
#elif defined(ZONE)
#define W 5
#define ALIKE_WITNESSES 5
#define WITNESSES(r) 31
#else
#define W 3
#define ALIKE_WITNESSES 3
#define WITNESSES(r) 7
#endif

/* The entries form a tree. 0 is the empty log, and 1 the first leader's entry. */
#define ENTRIES (2 + ELECTIONS + WRITES)
byte entryTerm[ENTRIES];
byte ancestors[ENTRIES]; /* itself included */
byte entries;
#define CONTAINS(log, e) HAS(ancestors[log], e)
#define BEFORE(a, b)     (entryTerm[a] < entryTerm[b] || entryTerm[a] == entryTerm[b] && a < b)
#define NEXT_EPOCH(t)    ((t / 8 + 1) * 8)

/* Each child of the empty log begins a ledger. The first leader's term is one above FIRST_EPOCH. */
#define FIRST_EPOCH 16
#define UNRELATED(a, b) (a > 0 && b > 0 && (ancestors[a] & ancestors[b]) == 1)
#if defined(SAME_TERM) || defined(NO_IDENTITY)
#define DIFFERS(a, b) false
#else
#define DIFFERS(a, b) UNRELATED(a, b)
#endif
#define REFUSES(n, log) (s[n].founded && DIFFERS(s[n].last, log))

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2

typedef Scheduler {
	byte term;
	unsigned last : 3;
	unsigned revision : 3;
	unsigned role : 2;
	unsigned position : 3; /* that a log must reach for its vote */
	bit voted;             /* or may have, in this term */
	bit joined;
	bit doubted;
	bit trusting;          /* it votes although it is doubted */
	bit old;               /* rolled back unseen, and not caught up */
	bit permit;            /* to found: it was given one, and keeps it on its disk */
	bit founded;           /* it has applied an entry */
	bit committed;         /* a leader's last entry is */
	byte support;          /* a candidate's votes, or who has acknowledged a leader's last entry */
	byte ticket;           /* the schedulers whose present start came before that entry */
	unsigned witnessTicket : 5; /* the witnesses that had its term by then, since their present start */
	unsigned proven : 5;        /* those of them whose ticket is committed */
	unsigned told : 5;          /* those that count, and have recorded that entry and its list */
}
Scheduler s[N];

typedef Witness {
	byte term;
	unsigned last : 3;
	unsigned revision : 3;
	bit doubted;
	bit refilled;
	bit old;
}
Witness w[W];

byte confirmed; /* the latest entry that a client was told of */
byte top;       /* the latest that was committed */
byte newest;    /* revision in force anywhere */
bit permit;     /* the operator's */
byte elections, writes, losses, unseen, restarts, cacheLosses, wipes;

/* Scratch. It is zero between steps. */
byte i, j, k, t, e, mask, set, epoch;

/* THE INVARIANT: what a client was told is in the history of every entry that is committed in its term or later. */
#ifdef OLD_LIST
#define FORK_UNLESS(sound) assert(sound || s[i].revision > 0)
#define FAULTS (newest == LAST)
#define HEARS(n) (n != VOTERS - 1)
#else
#define FAULTS true
#define HEARS(n) true
#define FORK_UNLESS(sound) assert(sound)
#endif
#define AGREE(a, b) (CONTAINS(a, b) || CONTAINS(b, a))

/* A copy of the permit can found a second ledger. But it commits nothing under the list that went on, and no log is a mix of the two. */
#ifdef PERMIT_COPY
#define APART (s[i].revision == 0 && UNRELATED(s[i].last, 1))
#define COPIED true
#else
#define APART false
#define COPIED false
#endif
#ifdef FILE_PERMITS
#define PERMIT(n) HAS(FIRST, n)
#else
#define PERMIT(n) false
#endif

inline confirm() {
	FORK_UNLESS(AGREE(s[i].last, confirmed) && (entryTerm[top] < s[i].term || AGREE(s[i].last, top)));
	confirmed = (BEFORE(confirmed, s[i].last) -> s[i].last : confirmed)
}

/* Without an unseen rollback a commit is enough, whatever the state of the witnesses. */
#define WITNESSED(n) (s[n].committed && (MOST(s[n].told, WITNESSES(s[n].revision)) || \
	(s[n].support & MEMBERS(s[n].revision)) == MEMBERS(s[n].revision) && MOST(s[n].proven, WITNESSES(s[n].revision))))
#if UNSEEN == 0 && !defined(RELEASED) || defined(DESERTED)
#define CONFIRMS(n) s[n].committed
#else
#define CONFIRMS(n) WITNESSED(n)
#endif

inline settle() {
	if
	:: s[i].role == LEADER && !s[i].committed && MOST(s[i].support, VOTING(s[i].revision)) ->
		s[i].committed = 1;
		s[i].proven = s[i].proven | s[i].witnessTicket;
		s[i].witnessTicket = 0;
		s[i].founded = 1;
		FORK_UNLESS(APART || !UNRELATED(s[i].last, confirmed) && (s[i].term < entryTerm[confirmed] || AGREE(s[i].last, confirmed)));
		top = (!APART && BEFORE(top, s[i].last) -> s[i].last : top)
	:: else
	fi;
	if
	:: s[i].role == LEADER && CONFIRMS(i) && !APART -> confirm()
	:: else
	fi
}

inline follow(n) {
	s[n].role = FOLLOWER; s[n].committed = 0; s[n].support = 0;
	s[n].ticket = 0; s[n].witnessTicket = 0; s[n].proven = 0; s[n].told = 0
}

inline moveTo(n, later) {
	if
	:: later > s[n].term -> s[n].term = later; s[n].voted = 0; follow(n)
	:: else
	fi
}

inline caughtUp(n) {
	if
	:: !BEFORE(s[n].last, s[n].position) -> s[n].position = 0; s[n].doubted = 0; s[n].trusting = 0; s[n].old = 0; s[n].permit = 0
	:: else
	fi
}

inline append() {
	entryTerm[entries] = s[i].term;
	ancestors[entries] = ancestors[s[i].last] | BIT(entries);
	s[i].last = entries;
	entries++;
	s[i].committed = 0; s[i].support = BIT(i); s[i].told = 0;
	for (k : 0 .. N - 1) { s[i].ticket = s[i].ticket & ~BIT(k) | (s[k].joined -> 0 : BIT(k)) }
	for (k : 0 .. W - 1) {
		if
		:: w[k].term == s[i].term && entryTerm[w[k].last] == s[i].term && !HAS(s[i].proven, k) ->
			s[i].witnessTicket = s[i].witnessTicket | BIT(k)
		:: else
		fi
	}
	caughtUp(i);
	settle()
}

inline countVotes() {
	if
	:: MOST(s[i].support, VOTING(s[i].revision)) -> s[i].role = LEADER; append()
	:: else
	fi
}

/* Scheduler i joins with term t and position e. */
inline join() {
	moveTo(i, t);
	s[i].voted = (t == s[i].term -> 1 : s[i].voted);
	s[i].position = e;
	s[i].joined = 1
}

inline restart() {
	for (k : 0 .. N - 1) { s[k].ticket = s[k].ticket & ~BIT(i) }
	follow(i);
	s[i].joined = 0; s[i].position = 0; s[i].trusting = 0
}

inline forget() {
	restart();
	s[i].term = 0; s[i].voted = 0; s[i].last = 0; s[i].founded = 0; s[i].permit = PERMIT(i);
#ifdef RELEASED
	s[i].old = 1
#else
	s[i].doubted = 1
#endif
}

/* No leader's ticket is for what witness j now holds. */
inline voidTickets() {
	w[j].refilled = 0;
	for (k : 0 .. N - 1) { s[k].witnessTicket = s[k].witnessTicket & ~BIT(j); s[k].proven = s[k].proven & ~BIT(j) }
	skip
}

/* Sets mask to the witnesses in the set that pass a test of w[k]. */
#define WHICH(test) mask = 0; for (k : 0 .. W - 1) { mask = mask | (HAS(set, k) && (test) -> BIT(k) : 0) }

/* Sets j if the witnesses in the set include one of every majority that a leader wrote to. */
inline conclusive() {
#define NEEDED (COUNT(WITNESSES(s[i].revision)) / 2 + 1)
#if defined(RELEASED) || defined(ANY_MAJORITY)
	WHICH(!w[k].doubted);
	j = MOST(mask, WITNESSES(s[i].revision))
#else
	WHICH(w[k].refilled);
	j = COUNT(mask) >= NEEDED;
	WHICH(!w[k].doubted);
	j = j || COUNT(mask) > NEEDED || COUNT(mask) == NEEDED && set == WITNESSES(s[i].revision)
#endif
}

/* Scheduler i has not joined, and the witnesses in the set answer it. */
inline rejoin() {
	WHICH(!REFUSES(i, w[k].last) || w[k].revision > s[i].revision);
	set = mask;
	t = s[i].term; e = 0;
	for (k : 0 .. W - 1) { e = (HAS(set, k) && BEFORE(e, w[k].last) -> w[k].last : e) }
	t = (entryTerm[e] > t -> entryTerm[e] : t);
	WHICH(w[k].revision > s[i].revision);
	if
	:: mask != 0 /* its list is outdated */
	:: mask == 0 ->
		if
		:: /* Every peer answers. A new ledger's term may be above or below those of another. */
#if CHANGE == 5 && !defined(SAME_TERM)
			if :: epoch = 8 :: epoch = 64 fi;
#elif defined(FOUNDING)
			epoch = FIRST_EPOCH + 48 * wipes;
#else
			epoch = FIRST_EPOCH;
#endif
			d_step {
				conclusive();
				if
				:: s[i].doubted ->
					WHICH(w[k].doubted);
					set = (mask == WITNESSES(s[i].revision));
					mask = 0;
					for (k : 0 .. N - 1) {
						mask = mask | (HAS(MEMBERS(s[i].revision), k) && !s[k].doubted -> BIT(k) : 0);
#ifndef NO_PERMITS
						set = set && (!HAS(MEMBERS(s[i].revision), k) || !s[k].doubted || s[k].permit && s[k].revision == 0)
#endif
					}
					j = !MOST(mask, VOTING(s[i].revision)) && (j || set)
				:: else ->
#ifdef RELEASED
					j = 1
#else
					WHICH(!w[k].doubted);
					j = MOST(mask, WITNESSES(s[i].revision)) || set == WITNESSES(s[i].revision)
#endif
				fi;
				for (k : 0 .. N - 1) {
					if
					:: k != i && HAS(MEMBERS(s[i].revision), k) ->
						j = j && s[k].revision == s[i].revision && !(s[k].founded && REFUSES(i, s[k].last));
						t = (s[k].term > t -> s[k].term : t);
						e = (BEFORE(e, s[k].last) -> s[k].last : e)
					:: else
					fi
				}
				if
				:: j -> t = (t == 0 -> epoch : t); join(); s[i].trusting = s[i].doubted
				:: else
				fi
			}
#if defined(DESERTED) && !defined(EARLY_FENCE)
		:: s[i].old /* It waits. */
		:: !s[i].doubted && !s[i].old ->
#else
		:: !s[i].doubted ->
#endif
			/* It fences the witnesses, or has looked for long enough. */
			d_step {
				conclusive();
				for (k : 0 .. W - 1) { t = (HAS(set, k) && w[k].term > t -> w[k].term : t) }
				t = NEXT_EPOCH(t);
				if
				:: j ->
#ifndef NO_FENCE
					for (k : 0 .. W - 1) { w[k].term = (HAS(set, k) -> t : w[k].term) }
#endif
					join()
#ifndef RELEASED
				:: !j && !s[i].old -> join() /* with an old disk, this is the one case that nothing can prevent */
#endif
				:: else
				fi
			}
		fi
	fi
}

#define SUPPORTS(n, log) (s[n].joined && (!s[n].doubted || s[n].trusting) && !BEFORE(log, s[n].position))
#define STRANGERS (s[i].founded && REFUSES(j, s[i].last))
#define PEERS (i != j && !STRANGERS && s[j].revision == s[i].revision && HAS(MEMBERS(s[i].revision), j))

/* What scheduler i can do with scheduler j. */
inline exchange() {
	if
	:: d_step { /* Stand for election, in a term after any that it has heard of. */
		elections < ELECTIONS && s[i].role != LEADER && s[j].term >= s[i].term && (i == j || s[j].term > s[i].term) &&
		HAS(VOTING(s[i].revision), i) && SUPPORTS(i, s[i].last) ->
		elections++;
		t = s[j].term + 1;
		moveTo(i, t);
		s[i].role = CANDIDATE; s[i].voted = 1; s[i].support = BIT(i);
		countVotes()
	}
	:: d_step { /* Get its vote. */
		s[i].role == CANDIDATE && PEERS && SUPPORTS(j, s[i].last) && !REFUSES(j, s[i].last) && !BEFORE(s[i].last, s[j].last) &&
		(s[j].term < s[i].term || s[j].term == s[i].term && !s[j].voted) ->
		moveTo(j, s[i].term);
		s[j].voted = 1;
		s[i].support = s[i].support | BIT(j);
		countVotes()
	}
	:: d_step { /* Send it the log. */
		s[i].role == LEADER && PEERS && s[j].joined && s[j].term <= s[i].term ->
		moveTo(j, s[i].term);
		follow(j);
		for (k : 1 .. ENTRIES - 1) { /* Raft knows an entry by its term and index alone. */
			assert(!CONTAINS(s[i].last, k) || !UNRELATED(k, s[j].last) ||
				entryTerm[k] != entryTerm[s[j].last] || COUNT(ancestors[k]) != COUNT(ancestors[s[j].last]))
		}
#if UNSEEN > 0
		s[j].voted = s[j].voted || !CONTAINS(s[i].last, s[j].last); /* a checkpoint holds the leader's vote */
#endif
		s[j].last = s[i].last; s[j].founded = s[i].founded;
		caughtUp(j);
		s[i].support = s[i].support | BIT(j);
		settle()
	}
#if UNSEEN > 0
	:: d_step { /* It has forked, and follows with its own log, and its vote, until the checkpoint arrives. */
		s[i].role == LEADER && PEERS && s[j].joined && s[j].term < s[i].term && !CONTAINS(s[i].last, s[j].last) ->
		moveTo(j, s[i].term)
	}
#endif
#if CHANGE == 5
	:: d_step { /* Have it give up another ledger. The first has builds, and the second may have none. */
		STRANGERS && !CONTAINS(s[j].last, 1) && (s[i].revision > s[j].revision || s[i].revision == s[j].revision && s[i].role == LEADER) ->
		s[j].revision = s[i].revision; i = j;
		forget()
	}
#endif
#ifndef RELEASED
	:: d_step { /* Admit it. */
#ifdef NO_TICKET
		s[i].role == LEADER && PEERS && !s[j].joined ->
#else
		s[i].role == LEADER && PEERS && !s[j].joined && s[i].committed && HAS(s[i].ticket, j) ->
#endif
		t = s[i].term; e = s[i].last; i = j;
		join()
	}
#endif
	:: d_step { /* Give it a newer list. */
		s[i].revision > s[j].revision && !STRANGERS && HEARS(j) && HAS(MEMBERS(s[i].revision) | MEMBERS(s[j].revision), j) ->
		follow(j);
		s[j].revision = s[i].revision;
#ifndef KEEP_TRUST
		if
		:: s[j].trusting -> i = j; restart()
		:: else
		fi
#endif
	}
	:: else
	fi
}

/* An admin's command spends the permit, if the first list's nodes are all blank. That some may never get it only holds them back. */
inline offer() {
	set = WITNESSES(0);
	WHICH(w[k].doubted);
	j = mask == set;
	for (k : 0 .. VOTERS - 1) { j = j && s[k].doubted && !s[k].joined && s[k].revision == 0 }
	for (k : 0 .. VOTERS - 1) { s[k].permit = s[k].permit || j }
	permit = !j || COPIED
}

/* Leader i calls witness j. */
inline attest() {
	if
	:: DIFFERS(w[j].last, s[i].last) -> w[j].last = 0; w[j].doubted = 1; voidTickets()
	:: else
	fi;
	w[j].term = s[i].term;
	w[j].last = (BEFORE(w[j].last, s[i].last) -> s[i].last : w[j].last);
	w[j].revision = s[i].revision; /* a commit under the list shows that most voters have it */
#if defined(NO_TICKET) || defined(RELEASED)
	s[i].proven = s[i].proven | BIT(j);
#endif
	if
	:: HAS(s[i].proven, j) ->
		w[j].doubted = 0; w[j].refilled = 1; w[j].old = 0;
		s[i].told = s[i].told | BIT(j)
	:: else
	fi;
	settle()
}

/* THE BOUNDS: lost disks are a minority under every list that is in force. Sets mask to those, and some more. */
inline lost(more) {
	mask = more;
	for (k : 0 .. N - 1) { mask = mask | (s[k].old || s[k].doubted && (HAS(FIRST, k) || CHANGE == 5) -> BIT(k) : 0) }
	skip
}
#define MINORITY(m, r) (2 * COUNT(m & MEMBERS(r)) < COUNT(VOTING(r)))

inline pick(var, below) { if :: var = 0 :: below > 1 -> var = 1 :: below > 2 -> var = 2 :: below > 3 -> var = 3 :: below > 4 -> var = 4 :: below > 5 -> var = 5 :: below > 6 -> var = 6 :: below > 7 -> var = 7 fi }

inline fault() {
	if
	:: restarts < RESTARTS && s[i].joined -> d_step { restarts++; restart() }
	:: losses < LOSSES && HAS(MEMBERS(s[i].revision), i) ->
		d_step { /* What a disk in doubt still holds can only hold others back, so an empty one stands for all. */
			lost(BIT(i));
			if
			:: MINORITY(mask, newest) ->
				losses++;
				forget();
				s[i].revision = (HAS(FIRST, i) -> 0 : (CHANGE == 5 -> 1 : 2 * (i - VOTERS) + 1)) /* that of its file */
			:: else
			fi
		}
#ifdef FOUNDING
	:: i == 0 && wipes == 0 ->
		d_step {
			wipes++;
			for (i : 0 .. N - 1) { forget() }
			for (j : 0 .. W - 1) { w[j].term = 0; w[j].last = 0; w[j].doubted = 1; voidTickets() }
			skip
		}
#endif
	:: unseen < UNSEEN && !s[i].doubted ->
		pick(e, entries); pick(t, s[i].revision + 1);
		d_step {
			lost(BIT(i));
			if
			:: MINORITY(mask, newest) && e > 0 && CONTAINS(s[i].last, e) && HAS(MEMBERS(t), i) ->
				unseen++;
				restart();
				s[i].last = e; s[i].term = entryTerm[e]; s[i].voted = 0; s[i].revision = t; s[i].old = 1
			:: else
			fi
		}
	:: else
	fi
}

inline witnessFault() {
	pick(e, entries); pick(t, w[j].revision + 1);
	d_step {
		set = WITNESSES(newest) & WITNESSES(0) & ~BIT(j);
		WHICH(w[k].old || w[k].doubted);
#ifdef ZONE_UNSEEN
		mask = COUNT(mask) > 1;
#elif defined(ZONE)
		i = COUNT(mask) > 1;
		WHICH(w[k].old && !w[k].doubted);
		mask = i || mask != 0 && e > 0;
#endif
		if
		:: mask == 0 && CONTAINS(w[j].last, e) && (e > 0 || t == 0) ->
			w[j].term = entryTerm[e]; w[j].last = e; w[j].revision = t; w[j].old = 1;
#ifndef RELEASED
			w[j].doubted = (e == 0 || w[j].doubted);
#endif
			voidTickets();
			cacheLosses++
		:: else
		fi
	}
}

/* States that differ only in the names of nodes are one. Sorting the nodes that are alike finds most of them. */
#define SWAP(a, b)   t = a; a = b; b = t
#define SWAP_BITS(m) m = m ^ (HAS(m, k) ^ HAS(m, k + 1)) * 3 * BIT(k)
#define RANK(n) (((((((s[n].role * 256 + s[n].term) * 8 + s[n].last) * 8 + s[n].revision) * 8 + s[n].position) * 2 + s[n].voted) * 2 + \
	s[n].joined) * 32 + s[n].doubted * 16 + s[n].old * 8 + HAS(s[0].support, n) * 4 + HAS(s[1].support, n) * 2 + HAS(s[0].ticket, n))
#define WITNESS_RANK(n) ((((w[n].term * 8 + w[n].last) * 8 + w[n].revision) * 8 + w[n].doubted * 4 + w[n].refilled * 2 + w[n].old) * 16 + \
	HAS(s[0].told, n) * 8 + HAS(s[0].proven, n) * 4 + HAS(s[0].witnessTicket, n) * 2 + HAS(s[1].told, n))

inline sort() {
	for (j : 2 .. ALIKE) {
		for (k : 0 .. ALIKE - j) {
			if
			:: RANK(k) < RANK(k + 1) ->
				for (i : 0 .. N - 1) { SWAP_BITS(s[i].support); SWAP_BITS(s[i].ticket) }
				SWAP(s[k].term, s[k + 1].term); SWAP(s[k].last, s[k + 1].last); SWAP(s[k].revision, s[k + 1].revision);
				SWAP(s[k].role, s[k + 1].role); SWAP(s[k].position, s[k + 1].position); SWAP(s[k].voted, s[k + 1].voted);
				SWAP(s[k].joined, s[k + 1].joined); SWAP(s[k].doubted, s[k + 1].doubted); SWAP(s[k].trusting, s[k + 1].trusting);
				SWAP(s[k].old, s[k + 1].old); SWAP(s[k].committed, s[k + 1].committed); SWAP(s[k].support, s[k + 1].support);
				SWAP(s[k].ticket, s[k + 1].ticket); SWAP(s[k].witnessTicket, s[k + 1].witnessTicket); SWAP(s[k].proven, s[k + 1].proven);
				SWAP(s[k].told, s[k + 1].told); SWAP(s[k].permit, s[k + 1].permit); SWAP(s[k].founded, s[k + 1].founded);
			:: else
			fi
		}
	}
	for (j : 2 .. ALIKE_WITNESSES) {
		for (k : 0 .. ALIKE_WITNESSES - j) {
			if
			:: WITNESS_RANK(k) < WITNESS_RANK(k + 1) ->
				for (i : 0 .. N - 1) { SWAP_BITS(s[i].witnessTicket); SWAP_BITS(s[i].proven); SWAP_BITS(s[i].told) }
				SWAP(w[k].term, w[k + 1].term); SWAP(w[k].last, w[k + 1].last); SWAP(w[k].revision, w[k + 1].revision);
				SWAP(w[k].doubted, w[k + 1].doubted); SWAP(w[k].refilled, w[k + 1].refilled); SWAP(w[k].old, w[k + 1].old);
			:: else
			fi
		}
	}
}

/* For the replay of a trail. Names may change from one line to the next. */
inline describe() {
#ifdef SHOW
	for (k : 0 .. N - 1) {
		printf("%c t%d e%d r%d %c%c%c | ", (s[k].role == LEADER -> 'L' : (s[k].role == CANDIDATE -> 'C' : 'F')), s[k].term, s[k].last,
			s[k].revision, (s[k].joined -> ' ' : '-'), (s[k].doubted -> '?' : ' '), (s[k].old -> 'o' : ' '))
	}
	for (k : 0 .. W - 1) {
		printf("W t%d e%d r%d %c%c%c | ", w[k].term, w[k].last, w[k].revision,
			(w[k].refilled -> ' ' : '-'), (w[k].doubted -> '?' : ' '), (w[k].old -> 'o' : ' '))
	}
	printf("confirmed e%d\n", confirmed);
#endif
	skip
}

init {
	d_step {
		entries = 1; ancestors[0] = 1;
#ifndef RELEASED
		for (k : 0 .. N - 1) { s[k].doubted = 1; s[k].permit = PERMIT(k) }
		permit = 1;
		for (k : 0 .. W - 1) { w[k].doubted = 1 }
#endif
#ifndef FOUNDING
		entries = 2; entryTerm[1] = FIRST_EPOCH + 1; ancestors[1] = 3; confirmed = 1; top = 1; permit = COPIED;
		newest = (CHANGE == 5);
		for (k : 0 .. N - 1) {
			if
			:: HAS(MEMBERS(newest), k) ->
				s[k].term = entryTerm[1]; s[k].voted = 1; s[k].last = 1; s[k].revision = newest;
				s[k].joined = 1; s[k].founded = 1; s[k].doubted = 0; s[k].permit = 0
			:: else
			fi
		}
		for (k : 0 .. W - 1) {
			if
			:: HAS(WITNESSES(newest), k) -> w[k].term = entryTerm[1]; w[k].last = 1; w[k].revision = newest; w[k].refilled = 1; w[k].doubted = 0
			:: else
			fi
		}
		k = (CHANGE == 5 -> N - 1 : 0);
		s[k].role = LEADER; s[k].committed = 1; s[k].support = MEMBERS(newest); s[k].proven = WITNESSES(newest); s[k].told = WITNESSES(newest);
#endif
		k = 0
	}
end:	do
	:: atomic {
		pick(i, N);
		if
		:: pick(j, N); exchange()
		:: s[i].role == LEADER && s[i].committed ->
			pick(j, W);
			if
			:: d_step { HAS(WITNESSES(s[i].revision), j) && w[j].revision <= s[i].revision &&
				(w[j].term <= s[i].term || DIFFERS(w[j].last, s[i].last)) -> attest() }
			:: else
			fi
		:: d_step { s[i].role == LEADER && writes < WRITES -> writes++; append() }
		:: d_step { /* Put the next list in force. Its fact is the last entry, which is then committed again under it. */
			s[i].role == LEADER && s[i].revision < LAST && WITNESSED(i) && HAS(VOTING((s[i].revision + 1)), i) &&
			(s[i].revision == 0 || MOST(s[i].told, WITNESSES(s[i].revision))) &&
			(VOTING((s[i].revision + 1)) & ~VOTING(s[i].revision) & ~s[i].support) == 0 ->
			lost(0);
			if
			:: MINORITY(mask, (s[i].revision + 1)) ->
				s[i].revision++;
				newest = (s[i].revision > newest -> s[i].revision : newest);
				s[i].committed = 0; s[i].support = BIT(i); s[i].told = 0
			:: else
			fi
		}
		:: !s[i].joined && HAS(MEMBERS(s[i].revision), i) ->
			pick(j, 4); pick(k, BIT(W - 2));
			set = (4 * k + j) & WITNESSES(s[i].revision);
			rejoin()
		:: d_step { i == 0 && permit -> offer() }
		:: FAULTS -> fault()
		:: FAULTS && i == 0 && cacheLosses < CACHE_LOSSES -> pick(j, W); witnessFault()
		fi;
		d_step { sort(); describe(); i = 0; j = 0; k = 0; t = 0; e = 0; mask = 0; set = 0; epoch = 0 }
	}
	od
}
