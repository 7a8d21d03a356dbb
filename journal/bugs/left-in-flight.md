# Descriptors in flight outlived their step

**How it showed.** A step bound an abstract socket, sent it over a pair of sockets together with that pair, and ended. The next step in its cell could not bind the name, and its result was recorded.
A lock on `/tmp` or on a [kept copy](../compared-copies.md) can be held in the same way.

**Cause.** No process holds such a cycle. The kernel collects it only when some socket of the machine is next closed. A busy machine hid that, and a quiet guest showed it.

**Fix.** A cell ends unless its count of sockets is back at zero. Whatever is in flight needs one, so this covers files and locks too.

**Test.** `TestACellKeepsNothingOfAStep` fails for three of its marks without the fix.
