package codec

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sluice/api"
)

func TestAMessageWithTooManyElementsIsNotDecoded(t *testing.T) {
	emptyRequest := append(protowire.AppendTag(nil, 1, protowire.BytesType), 0)
	var batch api.WorkRequest
	err := Screened{Message: &batch}.UnmarshalVT(bytes.Repeat(emptyRequest, maxElements+1))
	if refusal, _ := errors.AsType[*api.Error](err); refusal.GetCode() != api.Error_TOO_LARGE || len(batch.Requests) > 0 {
		t.Errorf("got %v, and %d requests", err, len(batch.Requests))
	}
}

func TestUnknownFieldsAreDropped(t *testing.T) {
	question := &api.Question{ValueJson: "1"}
	want := &api.WorkRequest{Requests: []*api.Request{{Body: &api.Request_Release{Release: &api.Release{Question: question}}}}}
	question.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 9999, protowire.BytesType), make([]byte, 1000)))
	encoded, _ := want.MarshalVT()
	question.ProtoReflect().SetUnknown(nil)
	var got api.WorkRequest
	if err := (Screened{Message: &got}).UnmarshalVT(encoded); err != nil || !proto.Equal(&got, want) {
		t.Errorf("got %d bytes and %v", got.SizeVT(), err)
	}
}

func TestOnlyTextIsMended(t *testing.T) {
	answer := func(message string) *api.Answer {
		return &api.Answer{Receipt: []byte{0xfc}, Error: &api.Error{Message: message}}
	}
	data, err := Codec{}.Marshal(Mended{answer("Z\xfcrich, \uFFFD and " + "€"[:2])})
	var got api.Answer
	if err = errors.Join(err, proto.Unmarshal(data.Materialize(), &got)); err != nil || !proto.Equal(&got, answer("Z?rich, \uFFFD and ??")) {
		t.Errorf("got %v and %v", &got, err)
	}
}
