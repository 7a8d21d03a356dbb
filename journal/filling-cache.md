# A filling cache refuses builds in time

**Problem.** Builds were refused only once writes were. With disks of 300 MB, the builds that had been accepted then waited for room, and failed. A node with room for small writes but not for one output did not even count as full.

**Choice.** A second mark above the reserve (`disk.Spare`). Past it a node is *nearly full*:

- The leader refuses builds unless two failure domains are not.
- The node turns away new sources, which are uploaded before the leader is asked and would use up the room. It still confirms those that it has, so a repeated key finds its build.
- It takes outputs until the reserve, and collects as eagerly as a full node.

| how much room | why, or why not |
| --- | --- |
| a tenth of the disk | A laptop with 40 GB free of 500 would refuse every build. |
| what the node wrote in the last hour | Refusals bring that rate to zero, and the mark down with it, until a burst gets in. |
| each build's own need | It is not known until the steps have run. |
| **a fiftieth, but 2 GiB or a tenth of a small disk** | A disk that is sized for a week takes three hours to fill that. It needs no state. |

Repair uses the kept room [only for blobs with too few copies](bugs/repair-takes-the-kept-room.md).

**The warning.** Room swings daily with use and collection, so a node compares the low points of its last two days. It keeps them in memory only.

**A bucket past its quota.** The proof at a start writes, so no node could start, and none could collect. A running one did not collect while it was cut off either.
Now a node that cannot write starts anyway if the bucket lists a folder of its own cluster. It reads and collects, and confirms no write until the whole proof has passed. Servers name a quota in too many ways to go by the error's code.
A bucket does not tell its room, so it refuses no build ahead of time.
