package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAChangedFileNeedsTheRegistrarUnlessItOnlyRevokes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	add := func(name string) (authorization string) {
		token, err := AddToken(path, Caller{Name: name, Role: Worker, Tools: []string{"*"}, MaxOpen: 1, MaxStreams: 1})
		if err != nil {
			t.Fatal(err)
		}
		return "Bearer " + token
	}
	ann := add("ann")
	onlyAnn, _ := os.ReadFile(path)
	bob := add("bob")
	tokens, err := LoadTokens(path)
	if err != nil {
		t.Fatal(err)
	}
	var verdict error
	if err := tokens.RegisterWith(func([]Entry) ([]string, error) { return nil, verdict }); err != nil {
		t.Fatal(err)
	}

	verdict = errors.New("no")
	if eve := add("eve"); tokens.file.load() == nil || tokens.Find(eve) != nil {
		t.Error("a token is used that the cluster has refused")
	}
	if err := errors.Join(os.WriteFile(path, onlyAnn, 0o600), tokens.file.load()); err != nil || tokens.Find(bob) != nil || tokens.Find(ann) == nil {
		t.Errorf("the revocation of one token gives %v", err)
	}
	if isOwner := tokens.Owners(); isOwner("bob:") || !isOwner("ann:") {
		t.Error("a schedule's owner is not judged by the present tokens")
	}
}
