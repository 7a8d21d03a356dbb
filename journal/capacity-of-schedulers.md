# The schedulers' capacity, on separate machines

## The question

[Cells](several-cells.md) and owners were built so that the schedulers carry 40 builds a second. One machine of 32 cores has shown 14, with an added p99 of 0.33 to 0.57 s. It cannot show more, since schedulers, cache nodes and stand-ins then share its cores.

**With 1,000 [stand-ins](stand-ins.md), is the added p99 under 1 s at 40 builds a second, and do ten schedulers carry 1.8 times what five do?** If not, what is full?
The same machines also compare one cell with several, and 10,000 stand-ins with 1,000 at 25 builds a second.

The smallest farm for that has ten schedulers of 8 cores, six cache nodes of 4, and twelve drivers of 8, which is 200 cores. The drivers must not be what is full at 72 builds a second.
