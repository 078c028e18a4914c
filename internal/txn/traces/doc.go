// Package traces keeps a workflow from taking the trace of its own undo for a fact (I32).
//
// Some services still show a call after its undo, and nothing in their answers tells that from another program's call:
//
//	a run opens order 1, and is repaired            its next call replaces that order, which is cancelled
//	the service refuses the number as a duplicate   the run takes that for "ordered already", and commits with no order
//
// So each reversible tool says whether its undo leaves a **trace**. A trace touches every read and refusal on the call's
// resources, and every refusal from its tool. A run may end on such an answer only if the answer is **known**: its
// workflow id had that answer before any trace touched it, and no other workflow has committed on its resources since.
// Without the second condition:
//
//	a run finds that Ann has an order, and opens another     a rival removes the first order
//	the run's own order is cancelled, and is still listed    the next run finds again that Ann has an order
//
// Traces are kept by id and not by attempt, since a retry or a branch would meet the same trace.
package traces
