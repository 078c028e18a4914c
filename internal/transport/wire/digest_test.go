package wire

import "testing"

func TestInputsAreComparedByTheBestDigestsThatBothHave(t *testing.T) {
	for _, test := range []struct {
		row    *OutcomeRow
		id     *Attempt
		differ bool
	}{
		{&OutcomeRow{Digest: 1, ExactDigest: 5}, &Attempt{Digest: 3, ExactDigest: 5}, false},
		{&OutcomeRow{Digest: 1, ExactDigest: 5}, &Attempt{Digest: 1, ExactDigest: 7}, true},
		{&OutcomeRow{Digest: 1}, &Attempt{Digest: 1, ExactDigest: 5}, false},
		{&OutcomeRow{Digest: 1}, &Attempt{Digest: 3, ExactDigest: 5}, true},
		{&OutcomeRow{Digest: 1, ExactDigest: 5}, &Attempt{Digest: 1}, false},
		{&OutcomeRow{Digest: 1, ExactDigest: 5}, &Attempt{}, false},
		{nil, &Attempt{Digest: 1, ExactDigest: 5}, false},
	} {
		if InputsDiffer(test.row, test.id) != test.differ {
			t.Errorf("%v and %v: want %t", test.row, test.id, test.differ)
		}
	}
}
