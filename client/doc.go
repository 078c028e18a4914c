// Package client runs an agent's tool calls as one Sluice transaction.
//
// [Dial] connects a worker. [Run] runs a function as a workflow: either every
// [Call] that the function makes takes effect, exactly once, or none does.
//
// # The function may run more than once
//
// If something that it read has changed by the time it commits, Sluice asks for a
// repair, and the function runs again with the fresh values. Unchanged calls are
// answered from the transcript and no effect is repeated. So the function should
// touch the world only through its [Tx], and put each model call in a step: see [Recorded].
//
// # The contract
//
// docs/contract.md has the rules that all SDKs share. A [Tx] belongs to one function, and does one thing
// at a time. [All] does things side by side. A [Transactional] function happens whole or not at all.
// [Records] gives copies, and [Records.Update] writes only the members that it names.
//
// # Failures
//
// A workflow outlives its gateway: the client moves to another and carries on,
// and the function notices only the delay. If an attempt is decided while its function
// is still running, the function's context is cancelled and its calls fail with an
// [AbortedError]; ignoring that commits nothing.
//
// Any error from Run means that its attempts did not commit and never will, except an
// [UnknownOutcomeError] or a [CommittedError]. Running the same id again is always safe.
package client
