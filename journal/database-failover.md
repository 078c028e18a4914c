# Following a database that fails over

## The problem

A `url` listed a primary and its synchronous standby. The primary was frozen with SIGSTOP, and the standby was promoted 4 s later. Nothing committed in the next 46 s,
and nothing was logged. There were three causes.

1. A request on an open connection waited for the service's whole `timeout`, 10 s.
2. Each new connection tried the hosts in turn, and the frozen one used up the request's time. The kernel still accepts connections for a frozen process.
3. After a time-out, pgx sends a cancellation to the same address and waits up to 15 s for it. The pool's slot stays taken meanwhile. I found this in pgx's source, and did not measure it.

## Options

Only the last was built. The others' times are worked out from their rules.

| option | commits are back after | why not |
| --- | --- | --- |
| honour `connect_timeout` for each host | `timeout` plus 2 s, and each later connection pays 2 s | it is libpq's behaviour, and is now honoured, but does nothing for open connections |
| TCP keepalives, `tcp_user_timeout` | never, if the process is frozen | the kernel answers |
| a short time-out for every request | that time-out | it cannot tell a frozen server from a slow statement, and in an overload it adds reconnections to the load |
| dial all hosts at once for each session | `timeout` | a standby gets a connection for each of the primary's |
| **watch every address, and act only on finding a better one** | a look's interval, 250 ms | chosen |

The chosen rule has no guess in it. Silence alone ends no session, so a slow server is never made slower. A session ends when another server has been *seen* to take writes,
which [already started a new term](postgres-sessions.md). The term now closes the old sockets too. All of it is in the configuration's `DialFunc`, so the lane, the pool,
the canceller, a participant's sessions and pgx's own cancellations follow it without knowing.

A list of hosts costs one connection to each host from each gateway, and four small queries a second on it. A single host is watched only while some socket has been waiting for 250 ms,
so an idle gateway still lets a serverless database sleep. No address gets more than one new connection a second from a gateway. My first draft had four, which from 400 gateways would itself be an overload.

**Two hosts that both take writes.** An old primary that is cut off from its standby answers every look, while its commits wait for ever. "Prefer the first in the list" stays with it,
and "prefer the other" flaps. The timeline rises with each promotion, and any role can read it from `pg_walfile_name`, so the higher one wins. A gateway never goes back to a lower timeline
of the same system, or a hiccup of the new primary would send statements to the old one. `pg_upgrade` starts the timeline again, but also changes the system identifier.

A session that a new term ends is not counted against its batch's intents. They would otherwise be tried one to a transaction just when the backlog is longest.

## Results

Three replicas, two gateways, two servers and the load shared three cores. The time runs from the return of `pg_promote()` to the first commit that a worker heard of.

| fault, at 100 workflows a second | before | after |
| --- | --- | --- |
| frozen primary | none in 46 s | 0.8 s. It was 1.9 s in a run that shared those cores with a second cluster and a test suite |
| its packets are dropped | not run again; none in 46 s in 0.2.0 | 0.9 s |

One run of `real-faults.toml` at `--scale 0.02` recovered 0.24 s after the ledger's promotion and 0.28 s after the inventory's restart, with no violation. It was not run at full scale for this entry.
A joint batch is tested with either primary frozen at two moments between its phases, in `joint_failover_test.go`. That needed no change to the two-phase commit.

## Reads kept an old address

After `config apply` of the standby's address, the workflows of the 4 s outage had a median wait of 19 s, and a p99 of 30 s. The first guess was that a read keeps its first configuration.
It does not. It looked for a new one before each try, but then waited at the *old* address's breaker, which lets one request go every 50 ms and which nothing could close any more.
The loop now looks after every pause, and a pause ends within 250 ms once the service has another address or another server.
The median is now 2.7 s and the p99 4.9 s, of which 4 s are the outage. One run that shared its cores with a second cluster was overloaded from its start, and had a p99 of 14 s.

## PgBouncer in transaction mode

To work there, every transaction would have to set a dozen settings again, and name no prepared statement. Worse, the driver cancels and ends sessions by their process ids, which such a pooler
lends to other programs. Sluice pools its own sessions, so the pooler gains it nothing. So the mode is refused, before the driver sets anything.

A pooler shows itself by announcing another process id than `pg_backend_pid()` gives, which costs a direct connection nothing. Its mode shows in whether two clients get one process, or one client two.
The first happens with PgBouncer's default order and the second with `server_round_robin`, and both are tested against the real program. A busy pool could pass by chance, so the trial is repeated after 10 s.

`/ready` names the pooler, but still answers 200. With a 503 every gateway would leave the load balancer at once, and with them the way to apply the mended configuration.

## libpq's parameters

pgx sends a parameter that it does not know to the server, as a setting. Eleven of libpq's failed in that way. Those that change something now do so. To ignore `sslcrl` would have
accepted a revoked certificate, so the list is checked. A wrong value fails each connection, and not the driver's creation, since a gateway stops if it cannot open a configuration's drivers.

## At full size

`real-faults.toml` ran whole at 88dd23e7, on 32 cores, with three seeds. The slowest recovery took 0.8, 2.6 and 2.5 s, and the calm p99 was 187, 124 and 119 ms. None failed, and there was no violation.
