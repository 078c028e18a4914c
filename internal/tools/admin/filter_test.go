package admin_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"sluice/api"
	"sluice/internal/tools/admin"
)

// doubts is a gateway at which some effects are parked in doubt.
type doubts struct {
	grpc.ClientConnInterface
	mu     sync.Mutex
	parked []uint64
}

func (g *doubts) Invoke(_ context.Context, _ string, req, resp any, _ ...grpc.CallOption) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch r := req.(type) {
	case *api.ResolveRequest:
		g.parked = slices.DeleteFunc(g.parked, func(id uint64) bool { return id == r.Effect })
	case *api.ListParkedRequest:
		list := resp.(*api.ListParkedResponse)
		for _, id := range g.parked {
			if id > r.After {
				list.Parked = append(list.Parked, &api.Parked{Effect: id, Round: 1, Service: "email", InDoubt: true})
			}
		}
	}
	return nil
}

func TestADigestSettlesJustWhatWasShownWithIt(t *testing.T) {
	g, out, email := &doubts{parked: []uint64{10, 20, 30, 40}}, new(strings.Builder), admin.Filter{Service: "email"}
	o := admin.New(g, out, false)
	if err := o.ParkedMatching(t.Context(), email, 10, 2); err != nil {
		t.Fatal(err)
	}
	words := strings.Fields(out.String())
	digest := words[len(words)-1]

	g.parked = []uint64{10, 20, 25, 30, 40}
	if err := o.ResolveMatching(t.Context(), email, "retry", digest, ""); err == nil || len(g.parked) != 5 {
		t.Errorf("with a new effect among those shown, %v are left: %v", g.parked, err)
	}
	g.parked = []uint64{10, 20, 30, 40}
	if err := o.ResolveMatching(t.Context(), email, "retry", digest, ""); err != nil || !slices.Equal(g.parked, []uint64{10, 40}) {
		t.Errorf("%v are left: %v", g.parked, err)
	}
}

func TestAnEmptyListOfSomeSubmissionsSaysNothingOfTheOthers(t *testing.T) {
	var out strings.Builder
	err := admin.New(new(gateway), &out, false).Submissions(t.Context(), &api.ListSubmissionsRequest{State: api.Submission_PARKED})
	if err != nil || out.String() != "No submitted workflow matches.\n" {
		t.Errorf("got %q and %v", &out, err)
	}
}
