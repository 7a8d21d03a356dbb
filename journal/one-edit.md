# One edit on an idle cluster

**The problem.** A build of 40,000 steps with one edit added 0.22 s, against a target of 0.13 and a floor of 0.045.

## The timeline

A scratch program had timers in about 50 functions of client, scheduler and builder, all writing to one file. These are medians of 11 edits on 32 cores, in ms, with the five runs taken out.
The host was short of processors meanwhile.

| stage | before | floor |
| --- | --- | --- |
| from `exec` to `main` | 13 | 2: a small Go program |
| reading the credential, and setting up six connections | 5 | 0: beside the scan |
| hashing 46,000 files | 53 | 22 |
| upload: indexing the files 2, four questions 4, the write 3 | 9 | 2 |
| acceptance, and staging configure | 10 | 2 |
| sealing and storing its recipe | 17 | 3 |
| recording, and evaluating up to the compile | 4 | 1 |
| staging four steps | 18 | 2 |
| storing and recording them, and the build's end | 30 | 6 |
| the client's exit | 4 | 1 |
