# MCP: a model as a workflow's function

## The problem

A repair runs a workflow's function again. Over MCP there is no function, only a model that has made
some calls and remembers them, and no session to hang a workflow on.

## What was chosen

None of this was measured: the choices follow from the API's contract and from counter-examples.

- **The Go SDK, not the unary API.** A unary try dies with its gateway, and after a repair its run is
  empty, so the model would start over. Keeping a transcript to avoid both would be the SDK again. So each
  handle is one `client.Run`, whose function waits for the model's next request. The price is that a
  handle works only on the process that made it, and that each bearer token needs a connection and a lease.
- **A repair keeps the calls up to the first changed answer, and drops the rest.** Keeping all of them
  would commit `put(11)` after `get` had changed from 10 to 20: the lost update again, since nothing says
  which arguments came from which answers. If a repeated read gives the same answer, the model is not told.
- **A repair changes the handle.** With one handle, a commit that a client resends after a lost answer
  would commit the shortened run, which is half a workflow.
- **A call that failed is not replayed.** The model was told that it changed nothing and may have called
  again; if the first copy then succeeded in the replay, the effect would happen twice.
- **Reads need a handle too.** A read outside the workflow is not validated, and a model cannot be relied
  on to keep its answer out of a later write.
- **A commit names its calls.** Clients send the calls of one turn at once, and an audit saw `commit` overtake them in over 240 of
  300 runs of the TypeScript client over HTTP. Three cures were considered, and only the last was built.
  - *A token from the last answer.* The commit that arrives first has a valid token, so it still commits the turns before its own.
  - *A second commit that confirms the first.* It costs every workflow a model's turn, and the second commit can overtake a call too.
  - *A list of the tools that the model expects to have succeeded.* Only the model knows what is still on its way. The list also
    finds a refusal in the same turn, and a call that was repeated after a lost answer. A count would do the same, but a wrong count cannot say
    which call is missing. In the test, which puts the commit at each place of its turn, 13 to 17 of 20 commits came too early with each of
    eight clients, and none committed in part.
- **Older clients get a session id, and the server stores nothing for it.** They cancel a request with a notification on another
  connection, which names only a request id, and every client counts those from 0. Real sessions would have tied each client to a process and needed an expiry.

## What the tests found

The conformance suite showed that the MCP library answers `prompts/list` even when the server declares
no prompts, which 2026-07-28 forbids. The server now refuses it. The suite's `caching` scenario expects
those lists to be answered whatever is declared, so no tools-only server can pass both; its three
checks of them are listed as not applicable, with two that need a tool that calls back into the client.

## Not done

No real model has read the results' wording. Parallel calls on one handle are served one at a time.
