package auth

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnEditedTokenIsRevokedOnlyIfItLosesSomething(t *testing.T) {
	for _, c := range []struct {
		name, old, new          string
		revoked, found, permits bool // the last is about the tool "pay"
	}{
		{"another tool", "'get'", "'get', 'pay'", false, true, true},
		{"all tools", "'get', 'put'", "'*'", false, true, true},
		{"a lower bound", "max_open = 5", "max_open = 1", false, true, false},
		{"a tool swapped", "'get'", "'pay'", true, true, true},
		{"an offer less", "'post'", "", true, true, false},
		{"another name", "'ann'", "'eve'", true, true, false},
		{"removed", "HASH", strings.Repeat("0", 64), true, false, false},
		{"a broken file", "[[token]]", "[[token", false, true, false},
		{"an empty file", "ALL", "", false, true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "tokens.toml")
			token, err := AddToken(path, Caller{Name: "ann", Role: Worker, Tools: []string{"get", "put"}, Offers: []string{"post"}, MaxOpen: 5, MaxStreams: 5})
			check(t, err)
			tokens, err := LoadTokens(path)
			check(t, err)
			before := tokens.Find("Bearer " + token)
			text, err := os.ReadFile(path)
			check(t, err)
			old := strings.NewReplacer("HASH", hash(token), "ALL", string(text)).Replace(c.old)
			if !strings.Contains(string(text), old) {
				t.Fatalf("%s is not in %s", old, text)
			}
			check(t, os.WriteFile(path, []byte(strings.Replace(string(text), old, c.new, 1)), 0o644))

			tokens.file.look()
			if before.Valid().Err() != nil || before.Permits("pay") {
				t.Error("a file was used that may still have been half written")
			}
			tokens.file.look()
			after := tokens.Find("Bearer " + token)
			revoked, found, permits := before.Valid().Err() != nil, after != nil, after != nil && after.Permits("pay")
			if revoked != c.revoked || found != c.found || permits != c.permits || revoked == (after == before) {
				t.Errorf("revoked is %v, found %v and permits %v", revoked, found, permits)
			}
		})
	}
}

func TestATokenThatLosesTheHighPriorityIsNarrowed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	plain := Caller{Name: "ann", Role: Worker, Tools: []string{"*"}, MaxOpen: 5, MaxStreams: 5}
	urgent := plain
	urgent.HighPriority = true
	token, err := AddToken(path, urgent)
	check(t, err)
	tokens, err := LoadTokens(path)
	check(t, err)
	if found := tokens.Find("Bearer " + token); !found.MayUseHighPriority() || plain.MayUseHighPriority() || plain.covers(found) || !found.covers(&plain) {
		t.Errorf("it was read as %+v", found)
	}
}

func TestANodeKeepsItsCertificateUntilTheNewOneHasItsKeyAndItsAuthority(t *testing.T) {
	dir, err := Issue(t.TempDir(), "node")
	check(t, err)
	other, err := Issue(t.TempDir(), "node")
	check(t, err)
	loads := 0
	files := nodeFiles(dir, func(*tls.Config) { loads++ })
	check(t, files.load())
	for _, name := range []string{nodeFile, nodeKeyFile, AuthorityFile} {
		if loads != 1 {
			t.Fatalf("the new certificate was used without its %s", name)
		}
		check(t, os.Rename(filepath.Join(other, name), filepath.Join(dir, name)))
		files.look()
		files.look()
	}
	if loads != 2 {
		t.Error("the new certificate is not used")
	}
}
