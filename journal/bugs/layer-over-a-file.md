# A directory laid over a file ended in `builder_lost`

**How it showed.** A step had three `layers`: a file `d`, a directory `d`, and another file in that directory. Every builder handed it back.

**Found by.** A tester of clients.

**Cause.** The file would hide the [index](order-of-layers.md). The builder then tried exact layers, but those were the mounts themselves, with the same file.

**Fix.** The second try has the whole tree as one layer.

**Test.** `TestLayersMayPutADirectoryInPlaceOfAFile` fails without the fix.

**Cost.** Such a step writes out all of its inputs, and so does one whose similar layer lacks a file. Unmeasured.
