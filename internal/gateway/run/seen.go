package run

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// A snapshot tells its caller of each read that it has made in a database, so that the caller can make it again (unchanged.go).
// The read travels among the covered resources, as a token. That is encrypted, since an argument may be a secret.

const (
	seenPrefix = "(read)/"
	// maxSeenArguments bounds a token. A read with longer arguments cannot be made again.
	maxSeenArguments = 1024
)

// seenRead is a snapshot's read of a database.
type seenRead struct {
	call, found     signature
	tool, arguments string
	tables          *wire.TableNames // of a SQL read, if its database has said
}

func (rn *Runner) signRead(read *catalog.Call) signature {
	return rn.sign(forSeenRead, "call", 0, fmt.Appendf(nil, "%s %s", read.Tool.Name, canonical(string(read.Arguments))))
}

// seenBy describes the read that c has made.
func (t *Attempt) seenBy(c *Call, read *catalog.Call) seenRead {
	seen := seenRead{call: t.runner.signRead(read), tool: c.asked.tool}
	seen.found, _ = t.foundBy(c)
	if l := t.opaqueReads[t.name(c)]; l != nil && l.result != nil {
		seen.tables = l.result.Tables
	}
	if len(read.Arguments) <= maxSeenArguments {
		seen.arguments = string(read.Arguments)
	}
	return seen
}

// foundBy signs the fact from which a read is answered, if the attempt has it.
func (t *Attempt) foundBy(c *Call) (_ signature, known bool) {
	var fact *wire.Result
	switch {
	case c.Op != nil:
		if b := t.bases[c.Resources[0]]; b != nil {
			fact = &wire.Result{Value: b.Value}
		}
	case c.Search != nil:
		if l := t.view(c).listing; l != nil {
			fact = l.result
		}
	default:
		if l := t.opaqueReads[t.name(c)]; l != nil {
			fact = l.result
		}
	}
	if fact == nil {
		return signature{}, false
	}
	return t.runner.sign(forSeenRead, "found", uint32(fact.Kind), fact.Value), true
}

func (rn *Runner) tokenCipher() cipher.AEAD {
	key := rn.sign(forSeenRead, "key", 0, nil)
	block, _ := aes.NewCipher(key[:]) // a signature has a key's length
	aead, _ := cipher.NewGCM(block)
	return aead
}

// tokenOf gives equal reads the same token.
func (rn *Runner) tokenOf(seen seenRead) string {
	text := slices.Concat(seen.call[:], seen.found[:], noChecksums, []byte(seen.tool+"\x00"+seen.arguments))
	if seen.tables != nil {
		text = append(append(text, 0), encode(seen.tables)...)
	}
	aead, unique := rn.tokenCipher(), rn.sign(forSeenRead, "nonce", 0, text)
	nonce := unique[:aead.NonceSize()]
	return seenPrefix + base64.RawURLEncoding.EncodeToString(aead.Seal(slices.Clone(nonce), nonce, text, nil))
}

// openToken returns a read of no tool for a token that is not this cluster's.
func (rn *Runner) openToken(token string) (seen seenRead) {
	aead := rn.tokenCipher()
	sealed, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(token, seenPrefix))
	if err != nil || len(sealed) < aead.NonceSize() {
		return seen
	}
	text, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], nil)
	if err != nil {
		return seen
	}
	seen.call, seen.found = signature(text), signature(text[signatureBytes:])
	tool, rest, _ := strings.Cut(string(afterChecksums(text[2*signatureBytes:])), "\x00")
	arguments, tables, hasTables := strings.Cut(rest, "\x00") // no JSON has a zero byte
	seen.tool, seen.arguments = tool, arguments
	if read := (&wire.TableNames{}); hasTables && read.UnmarshalVT([]byte(tables)) == nil {
		seen.tables = read
	}
	return seen
}

// snapshotRead is a seen read as a call that comes before all of its caller's. Its workflow is never told of that call.
type snapshotRead struct {
	*Call // nil if its tool is unknown
	seen  seenRead
	from  int  // the first of the run's calls that may rest on it
	bound bool // it has its arguments, and so can be made again
	state readState
	// tables are those that it has used, or driver.AnyTable.
	tables []string
}

// snapshotReads returns the reads of databases that the run's snapshots have made.
func (t *Attempt) snapshotReads() (reads []*snapshotRead) {
	for _, resource := range t.covered {
		if strings.HasPrefix(resource, seenPrefix) {
			reads = append(reads, t.bindSeen(t.runner.openToken(resource), 0))
		}
	}
	for _, c := range t.calls {
		if c.apart == nil || !c.counts() || !c.apart.Tool.DecidedInLane() {
			continue
		}
		if _, known := t.foundBy(c); known { // or else the review fetches it, and starts again
			reads = append(reads, t.bindSeen(t.seenBy(c, c.apart), c.index))
		}
	}
	return reads
}

func (t *Attempt) bindSeen(seen seenRead, from int) *snapshotRead {
	read := &snapshotRead{seen: seen, from: from}
	tool := t.runner.View.Catalog().Offer(seen.tool, t.permits)
	if tool == nil || tool.Tier != catalog.Read || !tool.DecidedInLane() {
		return read
	}
	call, err := tool.Bind(seen.arguments)
	read.bound = err == nil && seen.arguments != ""
	if !read.bound {
		call = &catalog.Call{Tool: tool}
	} else if call.Op != nil {
		call.Op = &wire.Op{Kind: wire.Op_GET}
	}
	read.Call = &Call{Call: call, digest: sha256.Sum256(fmt.Appendf(seen.call[:], "%x", tool.Terms))}
	return read
}
