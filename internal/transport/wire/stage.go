package wire

import (
	"bytes"
	"cmp"
	"slices"

	"sluice/api"
)

// ResultIn reads the reply to a signal, which is the orderer's, or has an outcome from the id's home.
// others are the digests that its value has at other levels.
func (s *Signal) ResultIn(reply *Reply, others ...uint64) api.SignalResponse_Result {
	if counts := cmp.Or(reply.SignalDigest, reply.Outcome.GetSignalDigest()); counts == s.Digest || slices.Contains(others, counts) {
		return api.SignalResponse_ACCEPTED
	}
	return api.SignalResponse_LATE
}

// HeardValue copies as much of an answer as a stage is told, and one byte more to show that it is too large.
func (r *Result) HeardValue() []byte {
	value := r.WholeValue()
	return bytes.Clone(value[:min(len(value), MaxHeardBytes+1)])
}

// WholeValue returns the answer as a workflow or a stage may be told it. That is nothing if only an excerpt has been kept.
func (r *Result) WholeValue() []byte {
	if r.Excerpt {
		return nil
	}
	return r.Value
}
