# One slow link made every cache node unsynced

**How it showed.** One of three cache nodes could send only 500 kbit/s, and 30,000 files were uploaded. The two sound nodes then showed as catching up, on and off, for 30 s. Such a node counts as lost, and does not collect.

**Cause.** A listing of a peer's log used to end after 2 s, and the peer then counted as out of reach. Once no timeout ended a transfer that moves, the peer counted as reachable, and its followers as behind.

**Fix.** The listing goes on, but after 2 s that peer is excused like one out of reach. The other logs must still name every durable blob. `TestOnePeersSlowLinkLeavesTheOthersSynced` shows it, and the sound nodes now stay synced in that run.

**Cost.** None.
