package node_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"sluice/api"
	"sluice/internal/transport/httpjson"
	"sluice/internal/transport/wire"
)

var oddRequests = flag.Int("odd.requests", 300, "how many requests each caller of TestOddRequests sends. It also takes -wild.seed")

// survivedPanic is in the error of a request that has caused a panic which did not end the process.
const survivedPanic = "a bug in Sluice"

// TestOddRequests sends every method of the API, with valid tokens, requests that are well-formed and make little sense. It goes
// by the API's descriptors, so it covers each new method and field. Wild workers meanwhile give those requests something to meet.
func TestOddRequests(t *testing.T) {
	seed := 2 * *wildSeed // which has tokens
	w := startWild(t, seed)
	ctx, cancel := context.WithCancel(t.Context())
	var workers, callers sync.WaitGroup
	newWorker := func(i int) *wildWorker {
		return &wildWorker{wild: w, r: rand.New(rand.NewPCG(seed, uint64(i))), waiting: map[uint64]chan *api.Response{}}
	}
	for i := range 3 {
		workers.Go(func() { newWorker(i).work(ctx) })
	}
	for i := range 3 {
		callers.Go(func() { newOddCaller(newWorker(10+i), w.workerToken).callMethods(ctx, "Sluice") })
		callers.Go(func() {
			newOddCaller(newWorker(20+i), w.token).callMethods(ctx, []string{"Sluice", "Admin", "Admin"}[i])
		})
		callers.Go(func() { newOddCaller(newWorker(30+i), w.workerToken).useStream(ctx) })
	}
	callers.Wait()
	cancel()
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(w.reached())) {
		t.Logf("%6d %s", w.reached()[what], what)
	}
	w.await("both gateways answer", func() bool {
		return w.curlAt(0, "GetStatus", "{}").status == http.StatusOK && w.curlAt(1, "GetStatus", "{}").status == http.StatusOK
	})
}

type oddCaller struct {
	*wildWorker
	bearer string
	rpc    *grpc.ClientConn
	web    *http.Client
	seen   map[protoreflect.Name][]protoreflect.Value // what responses have had, by the names of their fields
}

func newOddCaller(k *wildWorker, token string) *oddCaller {
	as := *k.cluster
	as.token = token
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: k.clientTLS()}}
	k.t.Cleanup(web.CloseIdleConnections)
	return &oddCaller{wildWorker: k, bearer: token, rpc: as.connect(k.gateways[0]), web: web, seen: map[protoreflect.Name][]protoreflect.Value{}}
}

func newMessage(d protoreflect.MessageDescriptor) protoreflect.Message {
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(d.FullName())
	return kind.New()
}

func (o *oddCaller) callMethods(ctx context.Context, service string) {
	methods := api.File_api_sluice_proto.Services().ByName(protoreflect.Name(service)).Methods()
	for range *oddRequests {
		method := methods.Get(o.r.IntN(methods.Len()))
		request, response := newMessage(method.Input()), newMessage(method.Output())
		o.fill(request)
		err := o.invoke(ctx, method, request.Interface(), response.Interface())
		if o.count(fmt.Sprint(method.Name(), " succeeded: ", err == nil)); strings.Contains(fmt.Sprint(err, response.Interface()), survivedPanic) {
			o.t.Errorf("%s %v: %v", method.Name(), request.Interface(), err)
		}
		o.checkShown(response.Interface(), err)
		o.remember(response)
	}
}

func (o *oddCaller) invoke(ctx context.Context, method protoreflect.MethodDescriptor, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond) // many would wait for long
	defer cancel()
	if oneIn(o.r, 2) {
		return o.rpc.Invoke(ctx, fmt.Sprint("/", method.Parent().FullName(), "/", method.Name()), request, response)
	}
	post, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint("https://", o.gateways[0], "/v1/", method.Name()),
		strings.NewReader(string(httpjson.Marshal(request))))
	post.Header.Set("Authorization", "Bearer "+o.bearer)
	post.Header.Set(anyOf(o.r, "Traceparent", "Prefer", "X"), anyOf(o.r, oddTraceparent, "-", ""))
	answer, err := o.web.Do(post)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err == nil && !(json.Valid(text) && utf8.Valid(text)) {
		o.t.Errorf("%s %v is answered %q", method.Name(), request, text)
	}
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s", text)
	}
	return httpjson.Unmarshal(text, response)
}

func (o *oddCaller) useStream(ctx context.Context) {
	defer o.use(nil)
	bodies := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range *oddRequests {
		if i%50 == 0 {
			o.connect(ctx)
			o.lease.Store(o.ask(&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: wire.Level, Worker: "odd"}}}, 500).GetLease().GetId())
		}
		request := &api.Request{}
		o.fill(request.ProtoReflect().Mutable(bodies.Get(o.r.IntN(bodies.Len()))).Message())
		if heartbeat := request.GetHeartbeat(); heartbeat != nil {
			heartbeat.Cluster, heartbeat.Level = "", wire.Level // or the gateway serves it no more
		}
		response := o.ask(request, 30)
		o.checkShown(response, nil)
		o.remember(response.ProtoReflect())
		if oneIn(o.r, 10) {
			o.declareAndCall()
		}
	}
}

// declareAndCall gives a function an odd schema, and calls it with odd arguments.
func (o *oddCaller) declareAndCall() {
	r := o.r
	tool := &api.ToolDeclaration{Name: fmt.Sprint("odd", r.IntN(20)), Tier: anyOf(r, "read", "reversible", "irreversible", "deciding", "bufferable")}
	tool.SchemaJson, tool.Resources = `{"type":"object","properties":{"key":`+oddSchema(r, 3)+`},"$defs":{"a":`+oddSchema(r, 2)+`}}`, []string{"h/{key...}"}
	tool.KeyLifetimeMs = 86_400_000
	tool.Keyed, tool.MayRefuse = tool.Tier != "read", strings.HasSuffix(tool.Tier, "able") || tool.Tier == "irreversible"
	if oneIn(r, 3) {
		mutate(r, tool.ProtoReflect())
	}
	register := &api.Register{Declarations: []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: tool}}}, Slots: 4, First: true, Completes: true}
	if o.ask(&api.Request{Body: &api.Request_Register{Register: register}}, 500).GetRegistered() == nil {
		return
	}
	id := fmt.Sprint("odd", r.Uint64())
	o.ask(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: id, Attempt: 1}}}, 200)
	for range 4 {
		call := &api.CallRequest{Workflow: id, Attempt: 1, Tool: tool.Name, ArgumentsJson: `{"key":` + oddJSON(r, 3) + `}`}
		o.ask(&api.Request{Body: &api.Request_Call{Call: call}}, 50)
	}
	o.ask(&api.Request{Body: &api.Request_Commit{Commit: &api.CommitRequest{Workflow: id, Attempt: 1, Calls: new(r.Uint32N(5))}}}, 50)
}

func (o *oddCaller) remember(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch name := field.Name(); {
		case field.IsMap():
		case field.IsList():
			if list := value.List(); field.Message() != nil {
				o.remember(list.Get(o.r.IntN(list.Len())).Message())
			}
		case field.Message() != nil:
			o.remember(value.Message())
		default:
			key := name + protoreflect.Name(field.Kind().String())
			o.seen[key] = append(o.seen[key][max(0, len(o.seen[key])-3):], value)
		}
		return true
	})
}

func (o *oddCaller) fill(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		needed := slices.Contains([]protoreflect.Name{"workflow", "attempt", "tool", "name", "arguments_json", "calls", "tier"}, field.Name())
		switch {
		case needed && oneIn(o.r, 20) || !needed && !oneIn(o.r, 3):
		case field.IsList():
			for list, n := m.Mutable(field).List(), 1+o.r.IntN(3); n > 0; n-- {
				if field.Message() != nil {
					o.fill(list.AppendMutable().Message())
				} else {
					list.Append(o.draw(field))
				}
			}
		case field.Message() != nil:
			o.fill(m.Mutable(field).Message())
		default:
			m.Set(field, o.draw(field))
		}
	}
}

const oddTraceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

func (o *oddCaller) draw(field protoreflect.FieldDescriptor) protoreflect.Value {
	r, name := o.r, string(field.Name())
	if seen := o.seen[field.Name()+protoreflect.Name(field.Kind().String())]; len(seen) > 0 && oneIn(r, 3) {
		if value := anyOf(r, seen...); field.Kind() != protoreflect.StringKind || !oneIn(r, 4) {
			return value
		} else if text := value.String(); name != "text" {
			return protoreflect.ValueOf(text[:r.IntN(len(text))] + anyOf(r, "", "0", "-", "99999999999999999999") + text[r.IntN(len(text)):])
		}
	}
	value := awkward(r, field.Kind())
	tool, arguments := o.drawCall(&wildAttempt{})
	switch {
	case oneIn(r, 8):
	case name == "workflow" && o.bearer == o.workerToken:
		value = anyOf(r, o.id(), fmt.Sprint("odd", time.Now().UnixMilli()/500))
	case name == "workflow":
		value = "ann:" + o.id()
	case name == "attempt":
		value = uint32(1)
	case name == "lease":
		value = o.lease.Load()
	case name == "tool":
		value = tool
	case name == "name" || name == "names":
		value = o.name()
	case name == "tier":
		value = anyOf(r, "read", "reversible", "irreversible", "deciding", "bufferable")
	case name == "traceparent":
		value = oddTraceparent
	case name == "text":
		lines := strings.Split(o.text, "\n")
		i := r.IntN(len(lines))
		key, _, _ := strings.Cut(anyOf(r, lines[i], anyOf(r, lines...)), "=")
		lines[i] = anyOf(r, "", anyOf(r, lines...), key+"= "+anyOf(r, "0", "-1", "inf", "nan", "''", "[]", "['']", "{}", "'{'", "'{@}'", "true", "'0s'"))
		value = strings.Join(lines, "\n")
	case name == "schema_json":
		value = oddSchema(r, 3)
	case name == "arguments_json":
		value = anyOf(r, arguments, fmt.Sprintf(`{"key":%s,"n":%s,"value":%s}`, anyOf(r, `"a"`, oddJSON(r, 1)), oddJSON(r, 1), oddJSON(r, 3)))
	case strings.HasSuffix(name, "_json"):
		value = oddJSON(r, 3)
	}
	return protoreflect.ValueOf(value)
}

func oddJSON(r *rand.Rand, depth int) string {
	switch n := r.IntN(4); {
	case depth > 0 && n == 0:
		return "[" + oddJSON(r, depth-1) + "," + oddJSON(r, depth-1) + "]"
	case depth > 0 && n == 1:
		return "{" + anyOf(r, `"a"`, `""`, `"key"`, `"password"`, `"by"`, `"a.b"`, `"*"`) + ":" + oddJSON(r, depth-1) + "}"
	}
	return anyOf(r, "null", "true", "0", "-0", "1", "1.5", "1e400", "1e-400", "1e999999999", "-9223372036854775808", "18446744073709551616", "[]", "{}",
		`""`, `"a"`, `"a"`, `"/"`, `"a//b"`, `".."`, `"\u0000"`, `"é"`, `"{{sluice:"`, `"{{sluice:0}}"`, `"{\"password\":\"abcd\"}"`,
		`"`+strings.Repeat("a/", 200)+`a"`, strings.Repeat("[", 200)+strings.Repeat("]", 200))
}

func oddSchema(r *rand.Rand, depth int) string {
	if depth == 0 || oneIn(r, 5) {
		return anyOf(r, "true", "false", "{}", `{"type":"string"}`, `{"$ref":"#/$defs/a"}`, `{"$ref":"#"}`)
	}
	members := map[string]string{}
	for range 1 + r.IntN(3) {
		switch inner := oddSchema(r, depth-1); r.IntN(6) {
		case 0:
			members[anyOf(r, "items", "not", "if", "then", "else", "contains", "additionalProperties", "propertyNames", "unevaluatedItems",
				"unevaluatedProperties", "contentSchema")] = inner
		case 1:
			members[anyOf(r, "anyOf", "oneOf", "allOf", "prefixItems")] = "[" + inner + "," + anyOf(r, `{"type":"null"}`, inner) + "]"
		case 2:
			members[anyOf(r, "properties", "patternProperties", "$defs", "dependentSchemas", "dependencies")] = `{"a":` + inner + "}"
		case 3:
			members["type"] = anyOf(r, `"string"`, `"integer"`, `"number"`, `"object"`, `"array"`, `["string","null"]`, "[]")
		case 4:
			members[anyOf(r, "$ref", "$dynamicRef", "$id", "$anchor", "$dynamicAnchor", "$schema", "pattern", "format", "contentEncoding")] = anyOf(r,
				`"#"`, `"#/properties/key"`, `"#/$defs/a"`, `"#/"`, `"#a"`, `"a"`, `""`, `"("`, `"regex"`, `"date-time"`, `"http://json-schema.org/draft-04/schema#"`)
		default:
			members[anyOf(r, "minimum", "maximum", "exclusiveMinimum", "multipleOf", "minLength", "maxLength", "maxItems", "minContains", "const",
				"enum", "default", "required", "uniqueItems", "type", "items", "properties", "anyOf", "description")] = oddJSON(r, 1)
		}
	}
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(members)) {
		texts = append(texts, fmt.Sprintf("%q:%s", name, members[name]))
	}
	return "{" + strings.Join(texts, ",") + "}"
}
