package client

import "testing"

func TestAMemberThatIsOmittedAsZeroIsNotTakenForUnknown(t *testing.T) {
	type place struct {
		City string `json:"city"`
		Zip  string `json:"zip,omitempty"`
	}
	type order struct {
		Stops []place `json:"stops"`
	}
	const next = `{"stops":[{"city":"Moss"}]}`
	for stored, want := range map[string]string{
		`{"stops":[{"city":"Oslo","zip":""}],"note":""}`:    `{"note":"","stops":[{"city":"Moss"}]}`,
		`{"stops":[{"city":"Oslo","street":""}],"note":""}`: "",
	} {
		if got, err := withUnknownMembers[order]([]byte(stored), []byte(next), "order"); string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s becomes %s, %v", stored, got, err)
		}
	}
}
