package apiserver

import (
	"slices"
	"sync/atomic"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/driver/workerdriver"
	"sluice/internal/transport/auth"
)

// hosting is a stream's part in running hosted functions. Only the goroutine that reads the stream changes its fields.
type hosting struct {
	host       *workerdriver.Host // nil until the worker registers
	registered chan struct{}      // is closed when the stream's last Register has been answered
	lease      atomic.Uint64
}

func (h *hosting) heard() {
	if h.host != nil {
		h.host.Heard()
	}
}

func (h *hosting) runsUnkeyed() bool { return h.host != nil && h.host.RunsUnkeyed() }

// excuseOutdated has a workflow tried again if its worker cannot yet know why its calls have failed. Otherwise:
//
//	a worker stalls, and a contract is replaced     it wakes before its stream ends     its old arguments park sound workflows
func (h *hosting) excuseOutdated(r *api.Release) {
	blamesTheWorkflow := r.Kind == api.Release_FAIL || r.Kind == api.Release_RAISED || r.Kind == api.Release_PARK
	if blamesTheWorkflow && h.host != nil && h.host.IsOutdated() {
		r.Kind = api.Release_RETRY
	}
}

func (h *hosting) end() {
	if h.host != nil {
		h.host.End()
		h.host = nil
	}
}

// serveRegister takes a stream's registrations in order, since each replaces the offers of the last.
func (st *stream) serveRegister(id uint64, r *api.Register, release func()) {
	h := &st.hosting
	if h.host == nil {
		h.host = st.Workers.Connect(workerdriver.Stream{Invoke: st.invoke, HangUp: st.hangUp, Lease: h.lease.Load})
	}
	host, before, done := h.host, h.registered, make(chan struct{})
	h.registered = done
	go func() {
		defer close(done)
		defer release()
		if before != nil {
			<-before
		}
		err := st.register(host, r)
		st.respond(&api.Response{Id: id, Body: &api.Response_Registered{Registered: st.welcome(st.ctx)}}, err)
	}()
}

func (st *stream) register(host *workerdriver.Host, r *api.Register) error {
	declared, err := checkDeclarations(st.caller.Caller, r.Declarations)
	if err != nil {
		return err
	}
	if len(declared) == 0 {
		host.Offer(nil, 0)
		return nil
	}
	if err := st.mayHold(r); err != nil {
		return err
	}
	host.Completes(r.Completes)
	host.ReadsUnset(r.ReadsUnset)
	// Another worker may replace a contract between its declaration and its offer. Then this one is the newcomer.
	for {
		if err := st.declare(r); err != nil {
			return err
		}
		for i, d := range declared {
			declared[i] = d.Under(st.gateway.Catalog())
		}
		host.Offer(declared, r.Slots)
		tools, err := st.gateway.LogOffers(st.ctx)
		if err != nil || !catalog.MergeDeclarations(tools.Declarations, catalog.Beside(tools.Declarations, r.Declarations), false).Changed {
			return err
		}
		host.Offer(nil, 0)
	}
}

// mayHold refuses an irreversible function whose worker cannot check a call's arguments before the commit (F6).
func (st *stream) mayHold(r *api.Register) error {
	i := slices.IndexFunc(r.Declarations, func(d *api.Declaration) bool { return d.GetTool().GetTier() == catalog.Irreversible.String() })
	if i < 0 || r.Completes {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "%s is irreversible, and this worker cannot check a call's arguments before the commit: upgrade its SDK",
		r.Declarations[i].GetTool().Name)
}

func (st *stream) declare(r *api.Register) error {
	if !catalog.MergeDeclarations(st.gateway.Catalog().Declarations, r.Declarations, r.First).Changed {
		return nil // so that a worker which is being refused holds up no other
	}
	if err := st.mayChangeCollections(r); err != nil {
		return err
	}
	st.declaring.Lock()
	defer st.declaring.Unlock()
	return st.gateway.Declare(st.ctx, r, st.caller.Owner(), signed(st.ctx, "a worker's declarations"), st.CheckCatalog)
}

// mayChangeCollections lets a worker add a collection, or add to one, only if it may write there.
func (st *stream) mayChangeCollections(r *api.Register) error {
	present := map[string][]*api.Declaration{}
	for _, declaration := range st.gateway.Catalog().Declarations {
		if collection := declaration.GetCollection(); collection != nil {
			present[collection.Name] = []*api.Declaration{declaration}
		}
	}
	for _, declaration := range r.Declarations {
		name := declaration.GetCollection().GetName()
		if declaration.GetCollection() == nil || st.caller.Permits(name+".put") {
			continue
		}
		if catalog.MergeDeclarations(present[name], []*api.Declaration{declaration}, r.First).Changed {
			return api.Errorf(api.Error_INVALID, "token %s may not write to %.100q, so it cannot be the first to declare that collection "+
				"or one of its settings: start a worker that may write there, or add %.100q to the token's tools", st.caller.Name, name, name+".*")
		}
	}
	return nil
}

func checkDeclarations(caller *auth.Caller, declarations []*api.Declaration) (all []catalog.Declared, err error) {
	defer survive(&err)
	seen := map[string]bool{}
	for _, declaration := range declarations {
		d := catalog.Identify(declaration)
		if err := mayDeclare(caller, declaration, d); err != nil {
			return nil, err
		}
		if seen[d.Path()] {
			return nil, api.Errorf(api.Error_INVALID, "%.100s is declared twice", d.Path())
		}
		seen[d.Path()] = true
	}
	if err := gateway.CheckDeclarations(declarations); err != nil {
		return nil, api.Errorf(api.Error_INVALID, "%s", err.Message) // which a worker takes for a final refusal
	}
	for _, declaration := range declarations {
		all = append(all, catalog.Describe(declaration))
	}
	return all, nil
}

func mayDeclare(caller *auth.Caller, declaration *api.Declaration, d catalog.Declared) error {
	switch declaration.GetKind().(type) {
	case *api.Declaration_Tool:
		if !caller.MayOffer(d.Function) {
			return api.Errorf(api.Error_INVALID, "token %s may not offer %.100q: add that to its offers", caller.Name, d.Function)
		}
		if other := d.Unversioned(); !caller.MayOffer(other) {
			return api.Errorf(api.Error_INVALID, "%.100q is also the name of a version of %.100q, which token %s may not offer: "+
				"add that to its offers, or rename the function", d.Name, other, caller.Name)
		}
		if len(declaration.GetTool().GetAddedArguments()) > 0 {
			return api.Errorf(api.Error_INVALID, "%.100q has added_arguments, which only the cluster sets", d.Function)
		}
		for _, resource := range declaration.GetTool().GetResources() {
			if !caller.MayName(resource) {
				return api.Errorf(api.Error_INVALID, "token %s may not offer a function with the resource %.100q: "+
					"add its first segment to the token's resources", caller.Name, resource)
			}
		}
		return nil
	case *api.Declaration_Collection:
		return nil // whoever may not write it may still name it: see mayChangeCollections
	}
	return api.Errorf(api.Error_INVALID, "a declaration is of a kind that this gateway does not know")
}

// invoke reports false if the stream ends before the invocation is on its way.
func (st *stream) invoke(invocation *api.Invocation) bool {
	if st.ctx.Err() != nil || !st.takeRoom() {
		return false
	}
	st.post(&api.Response{Body: &api.Response_Invoke{Invoke: invocation}}, nil)
	return true
}

func (st *stream) serveReturn(id uint64, r *api.Return) {
	response := &api.Response{Id: id, Body: &api.Response_Returned{Returned: &api.Returned{}}}
	st.Workers.Shorten(r)
	if st.hosting.host != nil && st.hosting.host.Return(r) {
		st.buffer(response)
		return
	}
	go func() { st.respond(response, st.Workers.Settle(st.ctx, r)) }()
}
