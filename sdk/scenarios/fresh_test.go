package scenarios

import "fmt"

// The first charge is new in each run, and replacing it undoes the later two. The SDK must not answer those itself.
func repairWithAFreshRequestID(s stage) {
	charge := func(f fn) {
		f.call("get", s.key())
		for _, text := range []string{fmt.Sprint("request ", f.Run), "shipping", "tax"} {
			f.call("charge", s.text(text))
		}
	}
	j, f := s.begin()
	charge(f)
	s.interfere(20)
	f.finish(nil)

	f = j.entered()
	charge(f)
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 1)
}
