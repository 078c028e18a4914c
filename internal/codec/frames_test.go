package codec_test

import (
	"bytes"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/codec"
)

func reading(r io.Reader) *codec.Frames {
	return codec.NewFrames(struct {
		io.Reader
		io.Writer
	}{Reader: r})
}

func TestFramesOfAnySizeArriveWholeAndShareNoMemory(t *testing.T) {
	var wire bytes.Buffer
	out := codec.NewFrames(&wire)
	var sent, got []string
	for i, size := range []int{0, 1, 16<<10 - 8, 16<<10 - 7, 16<<10 - 6, 300_000, 5} {
		sent = append(sent, strings.Repeat(string(rune('a'+i)), size))
		if err := out.Write(&api.Hello{Authorization: sent[i]}); err != nil {
			t.Fatal(err)
		}
	}
	in := reading(iotest.HalfReader(&wire))
	for hello := new(api.Hello); in.Read(hello) == nil; hello = new(api.Hello) {
		got = append(got, hello.Authorization)
	}
	if strings.Join(got, ",") != strings.Join(sent, ",") {
		t.Errorf("%d of %d frames arrived, or some differ", len(got), len(sent))
	}
}

func TestFramesAreBounded(t *testing.T) {
	var wire bytes.Buffer
	_ = codec.NewFrames(&wire).WriteHello(strings.Repeat("t", 5000))
	if _, err := reading(&wire).ReadHello(); err == nil {
		t.Error("a long Hello was read")
	}
	wire.Reset()
	_ = codec.NewFrames(&wire).Write(&api.Hello{Authorization: strings.Repeat("t", codec.MaxMessageBytes)})
	if reading(&wire).Read(&api.Hello{}) == nil {
		t.Error("a long frame was read")
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := reading(strings.NewReader("\x00\xff\xff\xffshort")).Read(&api.Hello{})
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 1<<20 {
		t.Errorf("a header alone cost %d bytes: %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}

// FuzzFrames reads what a stranger could send. What is accepted must survive being written and read again.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	out := codec.NewFrames(&seed)
	_ = out.WriteHello("token")
	_ = out.Write(&api.WorkRequest{Requests: []*api.Request{{Id: 1, Body: &api.Request_Call{Call: &api.CallRequest{Tool: "get"}}}}})
	f.Add(seed.Bytes())
	f.Add([]byte(codec.Preface + "\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := reading(bytes.NewReader(data))
		if _, err := in.ReadHello(); err != nil {
			return
		}
		for batch := new(api.WorkRequest); in.Read(batch) == nil; batch = new(api.WorkRequest) {
			echo, again := codec.NewFrames(new(bytes.Buffer)), new(api.WorkRequest)
			if echo.Write(batch) != nil || echo.Read(again) != nil || !proto.Equal(again, batch) {
				t.Errorf("a batch in %x came back changed", data) // String panics on an unknown field that is malformed
			}
		}
	})
}
