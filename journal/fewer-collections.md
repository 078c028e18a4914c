# A gateway collects less often under load

**The gain is from counts and arithmetic: about 2% of the runtime's CPU at 1,000 workflows a second in a gateway, and more at higher rates.** It costs a busy gateway 250 to 400 MB.

## The problem

The runtime's CPU for a workflow of `real-day.toml` was [0.77 of 0.4.0's](where-the-time-goes.md), where the aim is 0.7. Earlier profiles were taken at 300 to 600 a second, and were flat.
These are shares of a gateway's CPU. The second column is six gateways on separate machines, at 12,000 a second in all, with HTTP/2 to the services.

| | 450 a second, on shared cores | 1,500 a second in each |
| --- | --- | --- |
| system calls, but for futexes | 20% | 13% |
| the scheduler, with its futexes | 4% | 13% |
| allocation | 10% | 8% |
| **marking** | **4%** | **11%** |
| sweeping, and copying stacks | under 2% | 3% |

The scheduler's share there is [on purpose](threads.md#generous-while-the-machine-is-idle). But marking grew with the square of the load: the live heap follows the open workflows, the garbage follows the rate, and the room for garbage was a fixed 384 MiB.
With 5,300 workflows open, a gateway had 110 MB live, and collected after each 260 MB, or 1,900 commits. That took about 200 ms of CPU, or 0.1 ms a commit.

## The options

| option | verdict |
| --- | --- |
| room for four times the live size | At 110 MB live, the garbage between collections rose from 260 MB to 330. Too little |
| **six times, up to 1 GiB and a third of the process's limit** | Chosen. By the same arithmetic that is 490 MB there, and 700 at most. An idle gateway, or one in a container of 1 GB, is as before |
| the same for replicas, whose marking was 8% at 12,000 a second | Their heap is a backlog, which the memory's bounds are for |
| room by the rate of garbage | A flood of refused requests would take all of it |
| less garbage | No site has 4% of the 110 kB |
| a waiting caller has no goroutine | Such callers had three in five of the goroutines, and all stacks are a third of the marking. That is under 1% of a gateway once collections are rarer |
| no read that finds a socket empty; fewer contexts; a pipe that does not wake Go's monitor | By `perf`, each is 0.5 to 2% of a gateway. Not built |

The host withheld up to 40% of the cores during these runs, so their CPU times decide nothing. None of this sends fewer packets.

## The attempt to break it

A tester ran the package `heap` in a small program that turns over blocks of 64 KiB, once for each cell. These are peaks of resident memory, in MiB. No real gateway or container was tried.

| live | before | now, on a large machine | now, with `GOMEMLIMIT=700MiB` |
| --- | --- | --- | --- |
| 110 | 653 | 943 | 590 |
| 170 | 659 | 1,397 | 652 |

So a gateway outgrows the 1 GB of the manual's sizing unless it knows of a limit, and [the manual](../docs/operations.md#memory) now says so.
By arithmetic, the new room alone passes a limit that Sluice sees only where the old room did.

## Tidewater's 1.4 ms

`tidewater.toml`'s median [was 1.4 ms longer](popular-rows-apart.md#what-it-costs-elsewhere) than 0.4.0's. **The cause is still not known,** but these are not it.

| suspect | finding |
| --- | --- |
| a further round trip or wait | With links of 50 ms, side by side, `ship`'s median was 921.8 and 869.2 ms in 0.4.0, and 921.1 and 869.0 now |
| more work for each workflow | Side by side at 90 a second: medians of 17.8 and 14.1 against 17.8 and 14.3, with the same writes, and CPU within 2% |
| hurried entries | In a model of the group commit, 300 a second raise the others' mean wait for an entry from 0.50 ms to 0.60. Spreading the time that they borrow gives 0.57 |
| the generous rule for threads | It came after that timing |

So it shows only at the full rate, which points to queueing. A gateway with 1.5 cores of work is on the edge between two threads and three, and a `ship` passes it over twenty times. That has not been tested.
