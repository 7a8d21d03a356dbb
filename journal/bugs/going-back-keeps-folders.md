# A lone cache node that goes back to 0.10 leaves folders for good

Open. Found by a tester of the fix for [images that collect the bucket](image-collects-the-bucket.md).

**How it shows.** A cluster's only cache node goes back to 0.10 during an upgrade. Its last claim stays in the bucket. A file that nothing kept was still there after 150 s, at a retention of 5 s, in both of two runs. With three nodes that went back one at a time, no claim was left.

**Cause.** The new fields of the node's note are under its checksum, so 0.10 takes the note for damaged. The node also forgets its anchor and writes a new one. By the code, it would then accept an emptied bucket. Nobody has run that.

**No fix has been tried.** The machine's signs and `Imaged` could go into a file of their own.

**Test.** None yet.
