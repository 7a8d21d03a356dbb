# A builder was kept for two steps, and the leader crashed

**How it showed.** On two builders of four slots, eight `batch` steps asked for three each, and then a `normal` one for four. Two leaders in turn died of a nil pointer, which left no majority.

**Cause.** The normal step stopped a batch step on a builder that was kept for the next batch step. Stopping counted the builder's free slots, but starting left out those that were kept.
So the step did not start, and its own reservation overwrote the other.

**Cure.** A step starts in the room that it has made, and the reservation stays. Sparing builders that are kept would have let wide batch steps shield each other from being stopped.

**Test.** `TestEveryMixOfSizesAndPrioritiesEnds` draws slots, memory, priorities and cancellations. It crashes without the cure.
