# The kernel says who may configure a gateway that has no tokens

## The problem

By default everything listens on loopback, with no token or certificate. A configuration can start a command, and read any variable or file of the gateway's. So [another account ran a command as the gateway](bugs/local-user-starts-a-command.md).

The script used `sluice config apply`. Reading the code showed two more ways to the same end, which a check in that call would have left open:

1. Connect to a replica's port, greet it as a gateway, and log a `Configure` command. Every real gateway then takes that text. This also works if the gateways have tokens.
2. Listen on the port of a replica that is down, and serve a gateway a configuration.

## The options

| option | verdict |
| --- | --- |
| a secret in a file that only the account can read, which the report suggested | Each client of `Configure` must find the file, also `curl` and a service with no home folder. The replicas' greeting needs a challenge both ways, or a false replica learns the secret. A node of 0.5.0 sends none, so the hole would stay until `upgrade finish` |
| sign each configuration, and have gateways check that | It closes all three ways at one place. But stored configurations and backups have no signature, and a restore on another machine has no key |
| refuse only a change that adds a command or a variable | A list of dangers. A new SQL tool on an old service runs anything with that service's password, and so does a new `url` beside an old header |
| Unix sockets | Every SDK, the console and each address in the manual would change |
| **ask the kernel whose socket it is** | Chosen. No client, message or stored byte changes, and it holds from the first restart |

## How the kernel is asked

| way | verdict |
| --- | --- |
| `/proc/net/tcp` | It lists every socket of the machine, and can miss one while others open and close |
| **`sock_diag`, for one socket** | Chosen on Linux. It is one lookup in the kernel's table, for each connection to a replica and each `Configure` |
| the process's own files | For a system without `sock_diag`, and first on macOS. It is all that `sluice dev` and the test fixtures need in order to start |
| `lsof` | On macOS, for another process. Its code has been run only with Linux's `lsof` |

Two answers of `sock_diag` would each have let a stranger in, and each has a test:

- A socket that its process has closed shows as root's, while the request can still be read. So a socket must have an inode.
- For a socket that has gone, the kernel gives the listener on that port. So the peer's port must match.

The check goes by the *local* address, since a caller can reach loopback from any address of the machine.
A dialler asks who listens, and not who has its connection, because a connection has no owner until it is accepted.

## What it costs, and what is left

- A replica and a gateway under different accounts now need `--certs`, and so does `sluice backup` under a third.
- Root is trusted. So is whoever reaches the port through a proxy that root or the same account runs.
- Other accounts can still run workflows through a gateway that has no tokens, and so call its tools.
