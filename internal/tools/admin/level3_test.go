package admin_test

import (
	"io"
	"testing"

	"sluice/api"
	"sluice/internal/tools/admin"
)

func TestNoStageIsSentToAGatewayThatWouldRunItAtOnce(t *testing.T) {
	o := admin.New(&gateway{responses: map[string]string{"Signal": "UNIMPLEMENTED"}}, io.Discard, true)
	plain := o.Submit(t.Context(), &api.SubmitRequest{})
	stage := o.Submit(t.Context(), &api.SubmitRequest{After: api.After_SIGNAL})
	if plain != nil || stage == nil {
		t.Errorf("a plain submission gets %v, and a stage gets %v", plain, stage)
	}
}
