package codec

import (
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"sluice/internal/transport/workstream"
)

// MaxMessageBytes is the largest message that either end accepts.
const MaxMessageBytes = workstream.MaxMessageBytes

// windowBytes is the flow-control window. It is static because gRPC sizes a
// dynamic one with pings, which double the packets of a quiet stream.
const windowBytes = 4 << 20

// ServerOptions configures a gRPC server with the codec and the limits.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(Codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
	}
}

// DialOptions configures a gRPC client with the codec and the limits. The caller
// adds transport credentials.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(Codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
	}
}

// Codec writes ordinary protobuf, without reflection for messages that have
// vtprotobuf methods.
type Codec struct{}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

var reflective = encoding.GetCodecV2(proto.Name)

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(generated)
	if !ok {
		return reflective.Marshal(v)
	}
	size := m.SizeVT()
	if followed, ok := v.(Followed); ok {
		return followed.marshal(size)
	}
	if mem.IsBelowBufferPoolingThreshold(size) {
		buf := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buf)
		return mem.BufferSlice{mem.SliceBuffer(buf)}, err
	}
	pool := mem.DefaultBufferPool()
	buf := pool.Get(size)
	if _, err := m.MarshalToSizedBufferVT(*buf); err != nil {
		pool.Put(buf)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buf, pool)}, nil
}

// Followed is a message of over 1 KiB whose sender wants to know when gRPC is done with it.
// Done may be called more than once.
type Followed struct {
	Message
	Done func()
}

func (f Followed) marshal(size int) (mem.BufferSlice, error) {
	encoded := make([]byte, size)
	if _, err := f.MarshalToSizedBufferVT(encoded); err != nil {
		f.Done()
		return nil, err
	}
	runtime.AddCleanup(&encoded, func(done func()) { done() }, f.Done) // gRPC does not free it if the call has just been cancelled
	return mem.BufferSlice{mem.NewBuffer(&encoded, onPut{done: f.Done})}, nil
}

// onPut is a pool that only learns when its one buffer is free.
type onPut struct {
	mem.NopBufferPool
	done func()
}

func (p onPut) Put(*[]byte) { p.done() }

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(generated)
	if !ok {
		return reflective.Unmarshal(data, v)
	}
	buf := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buf.Free()
	return m.UnmarshalVT(buf.ReadOnlyData())
}
