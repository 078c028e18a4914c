package apiserver

import (
	"strings"
	"testing"

	"sluice/api"
)

func TestOnlyAWorkerOfLevel4IsSpokenFor(t *testing.T) {
	for level, want := range map[uint32]bool{0: true, 4: true, 5: false} {
		children := []*api.SubmitRequest{{Workflow: "job/" + strings.Repeat("a", 32)}, {Workflow: "job/7"}}
		st, commit, release := new(stream), &api.CommitRequest{Submissions: children}, new(api.Release)
		st.speakForLevel4(&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: level}}})
		st.speakForLevel4(&api.Request{Body: &api.Request_Commit{Commit: commit}})
		st.speakForLevel4(&api.Request{Body: &api.Request_Release{Release: release}})
		if commit.SawRefusal != want || release.SawRefusal != want || children[0].MayBeDerived != want || children[1].MayBeDerived {
			t.Errorf("at level %d, the commit is %v and the release %v", level, commit, release)
		}
	}
}
