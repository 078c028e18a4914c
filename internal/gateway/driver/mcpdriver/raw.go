package mcpdriver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"
)

// The library decodes a result's numbers as floats, so the id 1790112233445566771 would
// be undone as 1790112233445566700. This file keeps each result as the server wrote it.
// It keeps errors too, since the library takes the codes -32003 to -32005 for its own, which say that the connection is lost.

// maxRecorded bounds the copy of a call's HTTP responses, with any notifications in them.
const maxRecorded = 16 << 20

// recording is what a server sent in answer to one call.
type recording struct {
	mu       sync.Mutex
	response *jsonrpc.Response // from stdio
	bodies   []byte            // from HTTP
}

// Write takes a part of an HTTP response.
func (r *recording) Write(data []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.bodies) < maxRecorded {
		r.bodies = append(r.bodies, data...)
	}
	return len(data), nil
}

func (r *recording) tee(body io.ReadCloser) io.ReadCloser {
	_, _ = r.Write([]byte("\n\n")) // a stream that is resumed starts with a new event
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(body, r), body}
}

// raw returns the call's result, or nil if that was not recorded.
func (r *recording) raw() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.response != nil {
		return r.response.Result
	}
	return r.inBodies("result")
}

// failure returns the server's error, or nil if it sent none.
func (r *recording) failure() *jsonrpc.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.response != nil {
		reply, _ := errors.AsType[*jsonrpc.Error](r.response.Error)
		return reply
	}
	reply, text := new(jsonrpc.Error), r.inBodies("error")
	if json.Unmarshal(text, reply) != nil {
		return nil
	}
	return reply
}

// inBodies returns an object in a JSON-RPC message. A proxy's own JSON is no such message.
func (r *recording) inBodies(member string) []byte {
	for _, message := range append(events(r.bodies), r.bodies) { // a stream of events, or else one message
		if found := gjson.GetBytes(message, member); gjson.ValidBytes(message) && found.IsObject() && gjson.GetBytes(message, "jsonrpc").Str == "2.0" {
			return []byte(found.Raw)
		}
	}
	return nil
}

// events returns the data of each server-sent event.
func events(stream []byte) [][]byte {
	all := [][]byte{nil}
	for line := range bytes.Lines(stream) {
		if data, ok := bytes.CutPrefix(line, []byte("data:")); ok {
			all[len(all)-1] = append(all[len(all)-1], data...)
		} else if len(bytes.TrimSpace(line)) == 0 {
			all = append(all, nil)
		}
	}
	return all
}

// recordingTransport records results on stdio. It cannot serve for HTTP, where the
// library looks for methods of its own connection type that a wrapper would hide.
type recordingTransport struct{ mcp.Transport }

func (t recordingTransport) Connect(ctx context.Context) (mcp.Connection, error) {
	connection, err := t.Transport.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return &recordingConnection{Connection: connection}, nil
}

type recordingConnection struct {
	mcp.Connection
	calls sync.Map // from jsonrpc.ID to *recording
}

func (c *recordingConnection) Write(ctx context.Context, message jsonrpc.Message) error {
	request, _ := message.(*jsonrpc.Request)
	if watched, _ := ctx.Value(postKey{}).(*post); watched != nil && request != nil && request.IsCall() {
		if isPast(watched.sendBy) {
			return context.DeadlineExceeded
		}
		watched.begun.Store(true)
		c.calls.Store(request.ID, &watched.recording)
		context.AfterFunc(ctx, func() { c.calls.Delete(request.ID) })
	}
	return c.Connection.Write(ctx, message)
}

func (c *recordingConnection) Read(ctx context.Context) (jsonrpc.Message, error) {
	message, err := c.Connection.Read(ctx)
	if response, ok := message.(*jsonrpc.Response); ok {
		if found, ok := c.calls.Load(response.ID); ok {
			r := found.(*recording)
			r.mu.Lock()
			r.response = &jsonrpc.Response{Result: bytes.Clone(response.Result), Error: response.Error}
			r.mu.Unlock()
		}
	}
	return message, err
}
