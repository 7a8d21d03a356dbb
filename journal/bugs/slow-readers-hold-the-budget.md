# Slow readers take a cache node's whole budget

**Found by** a tester of the core. It is open.

**How it shows.** With 130 downloads behind one slow link to a lone cache node, reads of over 32 KiB on a sound link got no answer for minutes.

**Cause, as read.** Any connection gets a chunk while there is room, and keeps it until that is sent. Reads have no reserve.

**A fix to try.** Keep a part of the room for nodes, and for connections whose answers leave quickly.

**Test.** `slow_readers_stop_a_cache_node.py`, in `test/known`, is marked.
