# Who may say that a tree is whole

**Problem.** An upload skips a directory or recipe that is marked as whole. Any user could set a mark, so one could make another's upload skip
files, and fail that build. A builder could do the same by accident, when it reported a step whose inputs had been collected meanwhile.

## Options

The figure is `BenchmarkUploadFiveEditsIn40000Files`, three runs each in turn, on a busy machine.

| option | ms | outcome |
| --- | --- | --- |
| Trust the uploader | 7.0, 5.6, 7.0 | As it was. |
| No marks: ask about every file | 46, 50, 45 | Rejected. |
| Marks that count only for the user who set them | | Not built. Each user's first upload of a period would cost as much as the row above. |
| The scheduler marks what it has walked | | Not built. It walks nothing in period 0, and it is the scarcer machine. |
| **The uploader suggests, and a cache node proves** | 6.0, 5.5, 7.3 | Chosen. |

The node reads the suggested trees, has a quorum stamp their files, and checks that each tree below is marked or among them. It then asks each
node for its incarnation again, which does for the proof what the ledger does for a build's receipts. Only cache nodes can set a mark.

The proof runs after the submission, and no build waits for it. It costs about what the upload's own questions did. A node that cannot keep
up drops suggestions, and the next upload makes them again.

Builders no longer suggest anything. An output directory is seldom uploaded twice, and each generated recipe would have cost a proof.

**Known limit.** Marks that an earlier version stored still count until their period ends.
