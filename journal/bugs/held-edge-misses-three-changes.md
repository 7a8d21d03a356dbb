# An edge that runs only when ninja would missed three kinds of change

**How it showed.** Its output stayed stale, and the build succeeded. Real ninja had never run.

| change | cause | fix | test in `rules` |
| --- | --- | --- | --- |
| `.quarry` was lost, and Quarry then gave a listed input other bytes. | With no record, the edge took its inputs as the build left them. | A run that ninja would skip first notes the bytes of such an input (`noteReplaced`), and the build fails if they change. | `held_edge_after_lost_records` |
| An edge with `restat` wrote the same output and other side files. The `sudo` edge after it was skipped. | The output got its old time back. | It keeps the new time if an edge whose looks are unknown lists it. | `unobserved_edge_follows_an_equal_output` |
| The user edited a source that the edge opens with `O_RDWR`. | That counted only as a write. | It is a read too. | `held_edge_updates_a_source_in_place` |

**Found by.** A tester of operations found the first, and a tester of the clients the others.

**Cost.** If such an input differs in every run, Quarry's first build after ninja's now fails until the later edge's output is removed or touched, as later builds already did. The time is not measured.
