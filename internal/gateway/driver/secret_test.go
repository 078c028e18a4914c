package driver

import "testing"

func TestASecretIsFoundHoweverItIsEscaped(t *testing.T) {
	r := NewRedactor([]string{`a/b+c "d"=`})
	for _, echo := range []string{
		`"a/b+c \"d\"="`, `"a/b+c \\\"d\\\"="`, `"a\\/b+c \\\"d\\\"="`,
		`"a%2Fb%2Bc+%22d%22%3D"`, `"a%2Fb%2Bc%20%22d%22%3D"`, `"a/b%2Bc%20%22d%22%3D"`, `"a%2Fb+c%20%22d%22="`,
	} {
		if got := r.Hide([]byte(echo)); string(got) != `"[secret]"` {
			t.Errorf("%s became %s", echo, got)
		}
	}
}

func TestASecretIsFoundInAWebPage(t *testing.T) {
	r := NewRedactor([]string{`s3cret&token`})
	if got := r.Hide([]byte(`"<p>s3cret&amp;token</p>"`)); string(got) != `"<p>[secret]</p>"` {
		t.Errorf("got %s", got)
	}
}

func TestAShortKeyIsHiddenAsAWholeWord(t *testing.T) {
	r := NewRedactor([]string{"5432"}, "k3y")
	for echo, want := range map[string]string{
		`"no rates for k3y, k3y"`:    `"no rates for [secret], [secret]"`,
		`"bad:\nk3y in ?a=x%3Dk3y"`:  `"bad:\n[secret] in ?a=x%3D[secret]"`,
		`"monk3y k3ys at port 5432"`: `"monk3y k3ys at port 5432"`,
	} {
		if got := r.Hide([]byte(echo)); string(got) != want {
			t.Errorf("%s became %s", echo, got)
		}
	}
}

func TestAResultKeepsAWordThatIsAlsoAShortKey(t *testing.T) {
	r := NewRedactor(nil, Unmistakable([]string{"test", "1234", "k3y"})...)
	if got := r.Redact([]byte(`["test",1234,"k3y"]`)); string(got) != `["test",1234,"{{sluice:secret}}"]` {
		t.Errorf("got %s", got)
	}
}

func TestAHiddenNumberLeavesTheRestOfItsDocument(t *testing.T) {
	got := NewRedactor(nil, "1000").Hide([]byte(`{"why":"over 1000","max":1000,"has":10001}`))
	if string(got) != `{"why":"over [secret]","max":"[secret]","has":10001}` {
		t.Errorf("got %s", got)
	}
}
