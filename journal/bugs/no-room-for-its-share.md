# `remove` did not say that a node lacked room

**How it showed.** A node had room for small writes, but not for a large blob of its share. A removal waited for "the others to have two copies", with no end and no reason.

**Found by.** A tester of operating a cluster.

**Cause.** A node told only whether it refused all writes. Even that was hidden behind the message for the leaving node, if that came first in the list.

**Fix.** A node tells whether its repair was refused room in the last 30 s. `remove`, `drain`, `add-cache` and `status` name such a node. `TestARemovalSaysThatANodeLacksRoom` and `TestANodeWithNoRoomToCatchUpCollects` show it.

**Cost.** A field in each probe's answer. The message can outlast its cause by 30 s.
