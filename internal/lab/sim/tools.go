package sim

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"text/template"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice/internal/catalog"
)

const (
	leaves     = 4
	clockError = 200 * ms
)

var serviceNames = []string{"store", "ledger", "board", "carrier", "email"}

// paths is the tree under each root: its leaves, and then the prefixes.
var paths = []string{"t/a/0", "t/a/1", "t/b/0", "t/b/1", "t/a", "t/b", "t"}

// state is all that the services hold. The real one is changed by requests, and
// the serial one by replaying committed runs.
type state struct {
	stock                             [leaves]record
	pins                              *pin
	notes                             [leaves]note
	funds, cells, rooms, booked, mail numbers
	spent                             numbers // of each account's
	dailyLimit, ceiling               int64
	tokens                            int64
	rounds                            bool // the store does not keep every value as it is put
}

// rounded is what the store makes of a value that is put.
func (s *state) rounded(n int64) int64 {
	if s.rounds && n%3 == 0 {
		return n - 1
	}
	return n
}

type record struct {
	n       int64
	present bool
	version uint64
}

func (r record) String() string {
	if !r.present {
		return "null"
	}
	return strconv.FormatInt(r.n, 10)
}

func (r *record) set(n int64, present bool) (string, bool) {
	*r = record{n, present, r.version + 1}
	return "null", true
}

type numbers [leaves]int64

func (n *numbers) under(c *call) []int64 {
	from, to := c.span()
	return n[from:to]
}

func sum(values []int64) (total int64) {
	for _, n := range values {
		total += n
	}
	return total
}

func encode(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

// call is one use of a tool. Its exported fields are the arguments.
type call struct {
	Path     string `json:"path"`
	N        int64  `json:"n"`
	Memo     string `json:"memo"` // names the attempt and the step
	Quote    string `json:"quote,omitempty"`
	keyRange        // only of scanStock
	tool     *tool
}

func (c *call) leaf() int { return slices.Index(paths, c.Path) }

func (c *call) span() (from, to int) {
	switch i := c.leaf(); {
	case c.Limit > 0:
		return (&call{Path: c.keyRange.path()}).span()
	case i < leaves:
		return i, i + 1
	case i < len(paths)-1:
		return 2 * (i - leaves), 2 * (i - leaves + 1)
	}
	return 0, leaves
}

func (c *call) resource() string { return c.tool.root + "/" + c.Path }

// use is how a call bears on its resource.
type use int

const (
	reads use = iota
	checks
	adds
	writes
)

// conflicts leaves out checks beside adds, which are evaluated again at the gate.
func (u use) conflicts(other use) bool {
	return max(u, other) == writes || min(u, other) == reads && max(u, other) == adds
}

// tool is the meaning of a tool of tools.toml.
type tool struct {
	name, service string
	root          string // of its resource; empty if it has none
	use           use
	wide          bool // its path may be a prefix
	// do changes nothing if it refuses.
	do   func(s *state, c *call) (value string, ok bool)
	undo func(s *state, c *call, result []byte)
}

func toolNamed(name string) *tool {
	all := slices.Concat(tools, holdTools, noteTools, stockSearchTools)
	return all[slices.IndexFunc(all, func(t *tool) bool { return t.name == name })]
}

var tools = []*tool{
	{"get", "store", "stock", reads, false, func(s *state, c *call) (string, bool) { return s.stock[c.leaf()].String(), true }, nil},
	{"check", "store", "stock", checks, false, func(s *state, c *call) (string, bool) { return "true", s.stock[c.leaf()].n >= c.N }, nil},
	{"reserve", "store", "stock", adds, false, reserve, nil},
	{"restock", "store", "stock", adds, false, func(s *state, c *call) (string, bool) { return s.stock[c.leaf()].set(s.stock[c.leaf()].n+c.N, true) }, nil},
	{"put", "store", "stock", writes, false, func(s *state, c *call) (string, bool) { return s.stock[c.leaf()].set(s.rounded(c.N), true) }, nil},
	{"delete", "store", "stock", writes, false, func(s *state, c *call) (string, bool) { return s.stock[c.leaf()].set(0, false) }, nil},
	{"total", "store", "stock", reads, true, total, nil},

	{"balance", "ledger", "funds", reads, false, func(s *state, c *call) (string, bool) { return encode(s.funds[c.leaf()]), true }, nil},
	{"covers", "ledger", "funds", checks, false, func(s *state, c *call) (string, bool) { return "true", s.funds[c.leaf()] >= c.N }, nil},
	{"charge", "ledger", "funds", adds, false, charge, refund},
	{"credit", "ledger", "funds", adds, false, credit,
		func(s *state, c *call, _ []byte) { add(s.funds.under(c), -c.N) }},
	{"worth", "ledger", "funds", reads, true, func(s *state, c *call) (string, bool) { return encode(s.funds.under(c)), true }, nil},

	{"scan", "board", "cell", reads, true, func(s *state, c *call) (string, bool) { return encode(s.cells.under(c)), sum(s.cells.under(c))%7 != 0 }, nil},
	{"fold", "board", "cell", writes, true, func(s *state, c *call) (string, bool) { return fold(s.cells.under(c), c.N) }, nil},
	{"stamp", "board", "cell", writes, true, func(s *state, c *call) (string, bool) { return fold(s.cells.under(c), 10*c.N) }, nil},
	{"swap", "board", "cell", writes, true, swap, unswap},
	{"bump", "board", "cell", adds, true,
		func(s *state, c *call) (string, bool) { return add(s.cells.under(c), c.N) },
		func(s *state, c *call, _ []byte) { add(s.cells.under(c), -c.N) }},

	{"price", "carrier", "", reads, false, func(_ *state, c *call) (string, bool) { return encode(3 * c.N), c.N != 4 }, nil},
	{"bookings", "carrier", "booking", reads, true, func(s *state, c *call) (string, bool) { return encode(s.booked.under(c)), true }, nil},
	{"book", "carrier", "booking", writes, false, book, nil},
	{"charter", "carrier", "booking", writes, false, book, nil},
	{"hold", "carrier", "room", writes, false,
		func(s *state, c *call) (string, bool) { return reference(c), take(&s.rooms[c.leaf()], c.N) },
		func(s *state, c *call, _ []byte) { add(s.rooms.under(c), c.N) }},
	{"token", "carrier", "", adds, false,
		func(s *state, c *call) (string, bool) { s.tokens += c.N; return reference(c), true },
		func(s *state, c *call, _ []byte) { s.tokens -= c.N }},

	{"mail", "email", "mail", writes, false, mail, nil},
	{"inbox", "email", "mail", reads, true, func(s *state, c *call) (string, bool) { return encode(s.mail.under(c)), true }, nil},
}

func add(values []int64, n int64) (string, bool) {
	for i := range values {
		values[i] += n
	}
	return "null", true
}

func take(from *int64, n int64) bool {
	if *from < n {
		return false
	}
	*from -= n
	return true
}

// fold commutes with nothing, so its result shows the order of all that went before.
func fold(values []int64, n int64) (string, bool) {
	for i := range values {
		values[i] = (values[i]*31 + n) % 1_000_003
	}
	return "null", true
}

func reserve(s *state, c *call) (string, bool) {
	r := &s.stock[c.leaf()]
	if r.n < c.N {
		return "", false
	}
	return r.set(r.n-c.N, true)
}

func total(s *state, c *call) (string, bool) {
	from, to := c.span()
	return encode(fmt.Sprint(s.stock[from:to])), true
}

func swap(s *state, c *call) (string, bool) {
	cells := s.cells.under(c)
	if (sum(cells)+c.N)%5 == 0 {
		return "", false
	}
	old := encode(cells)
	fold(cells, c.N)
	return old, true
}

func unswap(s *state, c *call, result []byte) {
	var old []int64
	_ = json.Unmarshal(result, &old) // a wrong result shows in the final state
	copy(s.cells.under(c), old)
}

func reference(c *call) string { return `{"ref":"` + c.Memo + `"}` }

func book(s *state, c *call) (string, bool) {
	add(s.booked.under(c), c.N)
	return reference(c), true
}

func mail(s *state, c *call) (string, bool) {
	return fold(s.mail.under(c), int64(xxhash.Sum64String(c.Memo+c.Quote)>>40))
}

//go:embed tools.toml
var toolsTemplate string

var configuration = template.Must(template.New("tools").Funcs(template.FuncMap{
	"clockError": func() time.Duration { return clockError },
}).Parse(toolsTemplate))

func (p *plan) catalog() *catalog.Catalog {
	var text bytes.Buffer
	must(configuration.Execute(&text, p))
	c, err := catalog.Parse("tools.toml", text.Bytes())
	must(err)
	p.complete(c)
	return c
}

// complete sets what the simulator's configuration cannot say in its text.
func (p *plan) complete(c *catalog.Catalog) {
	p.Deciding.configure(c)
	c.Records["stock"].Chains = p.Chains
	p.Approval.configure(c)
	p.Hosted.configure(c)
	p.Traces.configure(c)
	p.Reports.configure(c)
	p.configureRates(c)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
