package auth

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"sluice/internal/transport/textfile"
)

// Role is the kind of thing that a caller may do.
type Role string

// The roles.
const (
	Worker   Role = "worker"   // runs workflows, and sees only its own
	Viewer   Role = "viewer"   // sees everything, and changes nothing
	Operator Role = "operator" // also aborts workflows, resolves parked effects and changes the configuration
	// Signaller is for a webhook. It only signals some ids of the workers that share its name.
	Signaller Role = "signaller"
	Monitor   Role = "monitor"  // reads only the metrics, which have no workflow's data
	Approver  Role = "approver" // sees the requests for approval, and answers them
)

// methods lists what each role may call. A method that is added to the API is nobody's until it is here.
var methods = func() map[Role][]string {
	view := []string{"ListTools", "GetOutcome", "GetStatus", "ListLeases", "ListWorkflows", "ListParked", "ListOwed", "ListResolutions",
		"ListApprovals", "GetActivity", "GetTimeline", "GetConfiguration", "metrics", "GetSubmission", "ListSubmissions",
		"ListHistory", "GetHistory", "ListSchedules"}
	return map[Role][]string{
		Worker:    {"ListTools", "GetOutcome", "Work", "Begin", "Call", "Commit", "Abort", "Submit", "GetSubmission", "Steer", "Signal"},
		Viewer:    view,
		Monitor:   {"metrics"},
		Approver:  {"ListApprovals", "Judge"},
		Operator:  slices.Concat(view, []string{"Abort", "Resolve", "Judge", "Configure", "Forget", "AddHome", "Upgrade", "Steer", "Signal"}),
		Signaller: {"Work", "Signal"}, // its stream takes only signals
	}
}()

// Caller is whoever holds one token. The zero Caller is anyone at all, on a gateway without tokens.
type Caller struct {
	Name string `toml:"name"` // tokens that share one share their workflows
	// StatedOwner keeps a token's ids when its name changes. It is the former name, or empty for the ids from before tokens.
	StatedOwner *string  `toml:"owner,omitempty"`
	Role        Role     `toml:"role"`
	SHA256      string   `toml:"sha256"`
	Tools       []string `toml:"tools,omitempty"` // patterns, as path.Match takes them
	// Offers are patterns too, for the functions that a worker may declare and run.
	Offers []string `toml:"offers,omitempty"`
	// Resources are patterns for the first segments of the resources that those functions may name. See resources for the default.
	Resources []string `toml:"resources,omitempty"`
	// HighPriority lets a worker submit workflows with the priority HIGH.
	// Those get four times the turns of normal ones. It is off because they delay other work. Turn it on for
	// workers whose workflows somebody is waiting for. See journal/turns.md.
	HighPriority bool `toml:"high_priority,omitempty"`
	// Signals are patterns for the ids that a signaller may signal.
	Signals []string `toml:"signals,omitempty"`
	// A worker's bounds, on each gateway. The second binds a signaller too.
	MaxOpen    int `toml:"max_open,omitempty"`
	MaxStreams int `toml:"max_streams,omitempty"`

	// Cluster is for AddToken, which makes it part of the token. A line in the file could be changed in a copy of that.
	Cluster string `toml:"-"`

	standing *standing // nil unless it is from a file
	others   *ownerSet // likewise
}

// standing is what has become of a token since it was read.
type standing struct {
	latest atomic.Pointer[Caller]
	valid  context.Context
	revoke context.CancelFunc
	listed context.Context // which a narrowed token hands on to its next standing
	unlist context.CancelFunc
}

// newStanding is for a new token, or for one that was old until it was narrowed.
func newStanding(old *Caller) *standing {
	s := new(standing)
	if old == nil {
		s.listed, s.unlist = context.WithCancel(context.Background())
	} else {
		s.listed, s.unlist = old.standing.listed, old.standing.unlist
	}
	s.valid, s.revoke = context.WithCancel(s.listed)
	return s
}

// Latest returns c as its file has it now, which may be with more tools and offers, or with other bounds.
func (c *Caller) Latest() *Caller {
	if c.standing == nil {
		return c
	}
	return c.standing.latest.Load()
}

// Valid ends when the token is removed or narrowed. A narrowed token is found as a new Caller.
func (c *Caller) Valid() context.Context {
	if c.standing == nil {
		return context.Background()
	}
	return c.standing.valid
}

// Listed ends when the token is removed, however often it has been narrowed before.
func (c *Caller) Listed() context.Context {
	if c.standing == nil {
		return context.Background()
	}
	return c.standing.listed
}

// covers reports whether c may surely do all that other may, and under the same name.
func (c *Caller) covers(other *Caller) bool {
	includes := func(patterns, others []string) bool {
		missing := func(pattern string) bool { return !slices.Contains(patterns, pattern) }
		return slices.Contains(patterns, "*") || !slices.ContainsFunc(others, missing)
	}
	return c.Name == other.Name && c.Owner() == other.Owner() && c.Role == other.Role && includes(c.Tools, other.Tools) && includes(c.Offers, other.Offers) &&
		includes(c.resources(), other.resources()) && (c.HighPriority || !other.HighPriority) && includes(c.Signals, other.Signals)
}

// resources is none unless the token has some. But one that may call every tool or offer every function
// can hold up any resource as it is, so its default is all.
func (c *Caller) resources() []string {
	if len(c.Resources) == 0 && (c.Anyone() || slices.Contains(c.Tools, "*") || slices.Contains(c.Offers, "*")) {
		return []string{"*"}
	}
	return c.Resources
}

// MayName reports whether c's functions may have a resource, which is a template such as "order/{id}".
// A call that is parked holds up its resources for everybody. A first segment with a hole could be anything.
func (c *Caller) MayName(resource string) bool {
	first, _, _ := strings.Cut(resource, "/")
	patterns := c.Latest().resources()
	return slices.Contains(patterns, "*") || !strings.Contains(first, "{") && matchesAny(patterns, first)
}

// Anyone reports whether c is the zero Caller.
func (c *Caller) Anyone() bool { return c.Role == "" }

// May reports whether c may call a method of the API.
func (c *Caller) May(method string) bool {
	return c.Anyone() || slices.Contains(methods[c.Role], method)
}

// Permits reports whether c may see a tool, and call it if it is a worker.
func (c *Caller) Permits(tool string) bool {
	return c.Role != Worker && c.Role != Signaller || matchesAny(c.Latest().Tools, tool)
}

// MayOffer reports whether c may declare a function, in any version, and be given its calls.
func (c *Caller) MayOffer(function string) bool {
	return c.Anyone() || matchesAny(c.Latest().Offers, function)
}

// MayUseHighPriority reports whether c may name that priority. A child that inherits it needs no permission.
func (c *Caller) MayUseHighPriority() bool { return c.Anyone() || c.Latest().HighPriority }

// MaySignal reports whether c may signal an id, if it may signal at all. A * stands for slashes too.
func (c *Caller) MaySignal(id string) bool {
	flat := func(text string) string { return strings.ReplaceAll(text, "/", "\x00") } // which no id has
	return c.Role != Signaller || slices.ContainsFunc(c.Latest().Signals, func(pattern string) bool {
		return matchesAny([]string{flat(pattern)}, flat(id))
	})
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, name)
		return matches
	})
}

var (
	properName    = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._@-]{0,31}$`)
	properCluster = regexp.MustCompile(`^[a-zA-Z0-9._-]+$`)
	properHash    = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

func (c *Caller) check() error {
	for _, pattern := range slices.Concat(c.Tools, c.Offers, c.Resources, c.Signals) {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("signals, tools or offers: %q: %w", pattern, err)
		}
	}
	switch {
	case !properName.MatchString(c.Name):
		return errors.New("name must be 1 to 32 letters, digits and ._@-")
	case c.StatedOwner != nil && (!c.hasIDs() || *c.StatedOwner != "" && !properName.MatchString(*c.StatedOwner)):
		return errors.New(`owner is only for a worker or a signaller, and must be a token's former name, or "" for the ids from before tokens`)
	case methods[c.Role] == nil:
		return errors.New("role must be worker, signaller, monitor, approver, viewer or operator")
	case !properHash.MatchString(c.SHA256):
		return errors.New("sha256 must be 64 hexadecimal digits")
	case (c.Role == Worker) != (len(c.Tools)+len(c.Offers) > 0):
		return errors.New(`offers or tools must be given for a worker, and only for a worker; "*" is all of them`)
	case (c.Role == Signaller) != (len(c.Signals) > 0):
		return errors.New(`signals must be given for a signaller, and only for a signaller; "*" is all ids`)
	case c.Role == Worker && min(c.MaxOpen, c.MaxStreams) < 1:
		return errors.New("max_open and max_streams must be at least 1")
	case c.Role == Signaller && c.MaxStreams < 1:
		return errors.New("max_streams must be at least 1")
	}
	return nil
}

// Tokens is the callers that a gateway knows.
type Tokens struct {
	file    follower
	callers atomic.Pointer[map[string]*Caller] // by the hashes of their tokens
	owners  ownerSet

	changing   sync.Mutex
	registrar  Registrar
	registered map[Entry]bool // what that has accepted last
	onRemoval  sync.Map       // its keys are pointers to the functions of OnRemoval
}

type tokenFile struct {
	Token []*Caller `toml:"token"`
}

// Find returns the caller of an Authorization header, or nil for a stranger.
func (t *Tokens) Find(authorization string) *Caller {
	token := Bearer(authorization)
	if token == "" {
		return nil
	}
	return (*t.callers.Load())[hash(token)] // the time that this takes tells only of the hash
}

const tokenPrefix = "sluice_"

// HasToken reports whether an Authorization header has a token that AddToken made, and not one for a proxy.
func HasToken(authorization string) bool {
	return strings.HasPrefix(Bearer(authorization), tokenPrefix)
}

// ClusterOf returns the cluster that the token in an Authorization header was made for, or "" if it does not say.
func ClusterOf(authorization string) string {
	if !HasToken(authorization) {
		return ""
	}
	_, cluster, _ := strings.Cut(Bearer(authorization), ".")
	return cluster
}

// Bearer returns the token in an Authorization header, or "" if it has none.
func Bearer(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func hash(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

// LoadTokens reads a file that AddToken wrote. The result is nil only if path is empty.
func LoadTokens(path string) (*Tokens, error) {
	if path == "" {
		return nil, nil
	}
	t := &Tokens{}
	t.callers.Store(&map[string]*Caller{})
	t.file = follower{what: "tokens", paths: []string{path}, use: func(contents [][]byte) error {
		next, err := parseTokens(path, contents[0])
		if err != nil {
			return err
		}
		if len(next) == 0 && len(*t.callers.Load()) > 0 {
			return fmt.Errorf("%s has no token: is it empty or cut short?", path)
		}
		t.changing.Lock()
		defer t.changing.Unlock()
		if err := t.register(next); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		t.replace(next)
		return nil
	}}
	if err := t.file.load(); err != nil {
		return nil, err
	}
	return t, nil
}

// Follow takes up changes to the file until ctx ends. It logs a file that it cannot use, and keeps the tokens that it has.
func (t *Tokens) Follow(ctx context.Context) { t.file.follow(ctx) }

// replace keeps the Caller of a token that loses nothing, so that its connections and its attempts go on.
func (t *Tokens) replace(next map[string]*Caller) {
	before := *t.callers.Load()
	for hash, c := range next {
		c.others = &t.owners
		if old := before[hash]; old != nil && c.covers(old.Latest()) {
			c.standing, next[hash] = old.standing, old
		} else {
			c.standing = newStanding(old)
		}
		c.standing.latest.Store(c)
	}
	t.callers.Store(&next)
	for hash, old := range before {
		if next[hash] == nil {
			old.standing.unlist()
		}
		if next[hash] != old {
			old.standing.revoke()
			slog.Info("a token was removed or narrowed, so its connections are closed", "name", old.Name, "sha256", hash[:8])
		}
		if next[hash] == nil || old.hasIDs() && !next[hash].hasIDs() {
			t.tellRemoval(old)
		}
	}
}

func parseTokens(path string, content []byte) (map[string]*Caller, error) {
	content, err := textfile.Decode(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var file tokenFile
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("%s: %s", path, unknown.String())
	} else if err != nil {
		return nil, textfile.TOMLError(path, content, err)
	}
	tokens := map[string]*Caller{}
	for _, c := range file.Token {
		c.SHA256 = strings.ToLower(c.SHA256)
		if err := c.check(); err != nil {
			return nil, fmt.Errorf("%s: token %q: %w", path, c.Name, err)
		}
		tokens[c.SHA256] = c
	}
	return tokens, nil
}

// AddToken returns a new token for c, and appends c to a file with only the token's hash.
func AddToken(path string, c Caller) (token string, err error) {
	token = tokenPrefix + rand.Text()
	if c.Cluster != "" {
		if !properCluster.MatchString(c.Cluster) {
			return "", errors.New("a token can name only a cluster of letters, digits and ._-")
		}
		token += "." + c.Cluster
	}
	c.SHA256 = hash(token)
	if !c.May("Begin") {
		c.MaxOpen = 0
	}
	if !c.May("Work") {
		c.MaxStreams = 0
	}
	entry, err := toml.Marshal(tokenFile{[]*Caller{&c}})
	if err = errors.Join(err, c.check()); err != nil {
		return "", err
	}
	if _, err := LoadTokens(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err // no gateway would start with this file
	}
	if content, _ := os.ReadFile(path); !utf8.Valid(content) {
		return "", fmt.Errorf("%s: save it as UTF-8, so that a token can be appended", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return "", err
	}
	before, err := file.Stat()
	if err != nil {
		return "", errors.Join(err, file.Close())
	}
	_, err = fmt.Fprintf(file, "\n%s", entry)
	if err != nil { // as on a full disk, where half an entry would stop every gateway at its next start
		err = errors.Join(err, file.Truncate(before.Size()))
	}
	return token, errors.Join(err, file.Close())
}
