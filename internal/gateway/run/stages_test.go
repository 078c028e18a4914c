package run

import (
	"testing"

	"sluice/api"
)

func TestAPreviewShowsAllOfASubmission(t *testing.T) {
	shown := previewOfSubmission(&api.SubmitRequest{
		Workflow: "payout/ann", Name: "settle", InputJson: "7", Key: "ann", Priority: api.Priority_HIGH,
		After: api.After_CHILDREN, Children: []string{"invoice/1"}, TimeoutMs: 5, FirstTriedMs: 9,
	})
	want := `{"input":7,"workflow":"payout/ann","key":"ann","priority":"HIGH","after":"CHILDREN","children":["invoice/1"],"timeout_ms":"5"}`
	if shown.ArgumentsJson != want {
		t.Errorf("the approver sees %v", shown)
	}
}
