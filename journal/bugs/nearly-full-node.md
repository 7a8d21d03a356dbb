# A nearly full cache node neither collected nor synced

**How it showed.** A node had no room for one large blob, but enough to pass for not full. It kept an expired file for seven retention times.

**Cause.** A node that is catching up collects only if it is full, and it could not catch up without collecting.

**Fix.** It also collects if repair has been refused for lack of room. `TestANodeWithNoRoomToCatchUpCollects` shows it.

**Cost.** None.
