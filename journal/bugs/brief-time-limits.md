# Open: an unguarded builder can miss a wait that a step gave up quickly

**How it showed.** A step ran `timeout 0.1 cat input || fallback` while its builder was paused for seconds, and the fallback's result was recorded. The supervisor looks ten times a second, and needs two looks at one wait. Release 0.9 has this on every builder.

**Fix.** A wait for a served file ends only with the answer or with a kill. On a guarded builder [the kernel notes each such kill](../timing-sleeps.md#waits-that-are-cut-short), and the run is charged all of the server's silence around it. An unguarded builder charges a run every silence if it has heard that one of its processes died of a signal.

**What is open.** An unguarded builder hears of no death if a process exits while one of its threads waits, and it [misses some kills](killed-children.md).

| way | why not |
| --- | --- |
| Void each run that was awake in a silence, if anybody asked for a file then | One step's request would discard the work of all its neighbours, and a starved machine would hand sound steps back. |
| Ask whether the process of a late request still lives | The kernel withdraws a look-up unread, and a second reader of a page sends no request. |
| Look more often | The first look comes up to a round after the silence began, and no rate is enough for every limit. |

**Tests.** `TestAPausedBuilderSpoilsNoBriefTimeLimit`, `TestABriefWaitForAVolumeIsToldOfIfAKillEndsIt` and `TestAPausedBuilderSpoilsNoBriefWaitForAThread`, whose unguarded case is marked.
