# Recorded steps are gathered by the gateway

## The problem

A submitted workflow of Tidewater's made 20.6 commands, where a direct one makes 9. Nearly nine were recorded steps. Each was also a write to the leader, a goroutine and a reply, and nobody waits for any of them.

## The options

| option | result |
| --- | --- |
| Let each step's command ride with the gateway's next write | A prototype at 7b7186fe cut a gateway's writes from 30.5 to 23.2 for each workflow, and saved no CPU |
| Put a step inside its attempt's next command | The plan. It was estimated at 12 commands. But reads and buffered writes make no command, so a workflow with no reversible call would record nothing until its seal, when its steps are of no more use. Not built |
| Acknowledge a step when the gateway has it | The worker would not send it again to the next gateway. Not built |
| **Gather the steps of all a gateway's workers for 20 ms, and log them as one command** | Chosen. No SDK changes. A release and a request for approval end the grant, so they flush first |

A step is still acknowledged only once it is logged. So it is lost only if its worker and its gateway both die within those 20 ms, beside the 250 ms for which a worker may keep it.

## The gain by itself

`tidewater.toml --durable`, 15 s after a warm-up of 12 s, on 32 idle cores, old and new in turn, with no violation.

| | before | after |
| --- | --- | --- |
| commands for each workflow | 20.5 to 20.6 | 11.9 |
| the runtime's CPU, ms | 3.90, 3.77, 3.85 | 3.38, 3.32, 3.33 |
| a gateway's writes | 29 | 23 |
| median added wait, ms | 27.5, 26.3, 25.8 | 23.1, 23.1, 22.9 |
| p99, ms | 390, 373, 52 | 60, 52, 56 |

In so short a run the p99 may only show whether a long workflow claimed the hot record, so claim nothing for it. The Go workers took 1.6 to 1.7 ms both times.

A Python worker's profile on this load is flat, at 8.6 ms for each workflow on two busy cores. Recording steps is 9% of it, and the bench's own code about a sixth.
