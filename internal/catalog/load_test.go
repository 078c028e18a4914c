package catalog

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestAFileLoadsAsWindowsSavesIt(t *testing.T) {
	const text = "# Zürich\r\n[services.s]\r\nurl = 'http://s.invalid'\r\n"
	for _, saved := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		path := filepath.Join(t.TempDir(), "sluice.toml")
		data, _ := saved.NewEncoder().Bytes([]byte(text))
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if c, err := Load(path); err != nil || c.Text != text {
			t.Errorf("as %v: got %v", saved, err)
		}
	}
}
