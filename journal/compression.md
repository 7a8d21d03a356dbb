# Compression

**Problem.** Objects and sources shrink to a fifth, and were sent and stored whole, three times.

| option | outcome |
| --- | --- |
| gRPC's compression, and again on disk | Every hop packs anew, at four times the price of unpacking. |
| Only nodes pack | Uploads stay whole, and few nodes do the work of many builders. |
| **The writer packs each chunk once; nodes store and serve it as it came** | A node only unpacks, to check the digest. Repair moves packed chunks. |

A chunk that is shorter than its blob's size says is a zstd frame, so reads need no flag. A frame must save an eighth. Four samples of 4 kB decide whether a long chunk is tried.

| fastest level; best of five | left | pack, ns a byte | unpack |
| --- | --- | --- | --- |
| one C++ file's object with `-g`; with `-g -O2` | 0.18; 0.20 | 4.0; 5.5 | 1.2; 1.5 |
| a header of libstdc++; its archive | 0.16; 0.19 | 4.6; 5.0 | 1.2; 1.3 |
| a stripped program | 0.45 | 6.9 | 1.7 |
| noise | 1 | under 0.01 | 0 |

`tools/load --compressible` makes outputs that shrink to about a quarter. Small Day with 1,000 steps and 16 builds at 0.3 a second, two runs each, side by side on four cores:

| cache nodes' CPU, ms a step | before | now |
| --- | --- | --- |
| noise, the cold build | 4.6; 3.9 | 4.9; 4.4 |
| noise, the day | 10.2; 9.3 | 9.9; 9.3 |
| compressible, the cold build | 4.5; 3.9 | 4.8; 4.1 |
| compressible, the day | 10.1; 9.4 | 8.7; 7.8 |

"Now" also has the new index and repair, and other changes of the same time, which were not measured apart. Builders used 9.9 and 10.0 ms a step with compressible outputs, and 8.9 and 9.4 with noise.
So compression saves bytes, and in all hardly any CPU.

In a profile from before, the nodes spent 24% in system calls, 15% on SHA-256 and 14% on copying. gRPC copies a written byte twice after it has received it, which a codec of our own could spare. That is untried.

**Not compressed:** blobs that earlier versions stored, and objects in a bucket, whose lengths give their sizes. A gateway packs what it sends.

**`-o`** takes a file from the place where it is about to be written, if its digest is right. It still writes it anew, so that replacing stays one rename.

A check of slow uploads that sends zeros no longer has slow uploads. `TestAFewSlowUploadersLeaveSlotsForOthers` covers that ground.

## A scenario that compression outdates

An older scenario has 16 users upload 320 MB of zeros each at 8 Mbit/s, and demands that a build succeeds meanwhile. Zeros now shrink to almost nothing, so the uploads end before it can judge.
With noise in their place it passes. `TestAFewSlowUploadersLeaveSlotsForOthers` is stricter, since its uploaders send nothing at all.
