package catalog

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"time"
)

// History is the table [history], which says whose details are recorded. Outcomes are listed whatever it says.
type History struct {
	Retention time.Duration
	MaxBytes  int64 // on each replica
	// Redact matches the names of the JSON members whose values are hidden, and RedactText any text that is. Either may be nil.
	Redact, RedactText *regexp.Regexp
	// RedactCutText matches an end of a text that RedactText might have matched, had the text gone on. That end may be empty.
	RedactCutText *regexp.Regexp

	details       *regexp.Regexp // or nil
	detailsAreSet bool
}

// HasDetails reports whether details are recorded for a workflow with this id, or that was submitted under this name.
// byDefault is the answer if the configuration does not say.
func (h History) HasDetails(idOrName string, byDefault bool) bool {
	if !h.detailsAreSet {
		return byDefault
	}
	return h.details != nil && idOrName != "" && h.details.MatchString(idOrName)
}

func parseHistory(t *table) History {
	defer t.finish()
	const patterns = `a list of names, in which * stands for any text`
	h := History{
		detailsAreSet: t.has("details"),
		// Details show each workflow's calls, steps and deliveries afterwards; that gain was not measured. They are off because they
		// keep arguments and results on disk, and cost 3.17 to 3.35 ms of CPU a commit against 2.97 to 3.01, at a fifth of
		// the main benchmark's rate. Turn them on for the workflows that you must be able to explain. See journal/history.md.
		details:    anyOf("", list[string](t, "details", nil, patterns+`, such as ["*"] for all workflows`)),
		Retention:  t.duration("retention", day, time.Second, 365*day),
		MaxBytes:   int64(t.integer("max_megabytes", 1024, 1, 1<<20)) << 20,
		Redact:     anyOf("(?i)", list[string](t, "redact", nil, patterns)),
		RedactText: parseExpressions(t, "redact_text"),
	}
	if h.RedactText != nil {
		parsed, err := syntax.Parse(h.RedactText.String(), syntax.Perl)
		if err == nil {
			h.RedactCutText, err = regexp.Compile(`(?:` + orEndOfText(parsed).String() + `)\z`)
		}
		if err != nil {
			t.failf("redact_text", "the expressions are too large")
		}
	}
	return h
}

// orEndOfText lets the end of the text stand for any character or assertion of an expression, which it changes.
func orEndOfText(re *syntax.Regexp) *syntax.Regexp {
	if re.Op == syntax.OpLiteral && len(re.Rune) > 1 {
		letters := &syntax.Regexp{Op: syntax.OpConcat}
		for _, r := range re.Rune {
			letters.Sub = append(letters.Sub, &syntax.Regexp{Op: syntax.OpLiteral, Flags: re.Flags, Rune: []rune{r}})
		}
		re = letters
	}
	if len(re.Sub) == 0 {
		return &syntax.Regexp{Op: syntax.OpAlternate, Sub: []*syntax.Regexp{re, {Op: syntax.OpEndText}}}
	}
	for i, sub := range re.Sub {
		re.Sub[i] = orEndOfText(sub)
	}
	return re
}

// anyOf returns an expression for a whole name that fits one of the patterns, or nil if there are none.
func anyOf(flags string, patterns []string) *regexp.Regexp {
	if len(patterns) == 0 {
		return nil
	}
	for i, pattern := range patterns {
		patterns[i] = strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*")
	}
	return regexp.MustCompile(flags + "^(?s:" + strings.Join(patterns, "|") + ")$")
}

func parseExpressions(t *table, key string) *regexp.Regexp {
	var valid []string
	for _, expression := range list[string](t, key, nil, "a list of regular expressions") {
		group := "(?:" + expression + ")"
		_, err := regexp.Compile(expression)
		compiled, groupErr := regexp.Compile(group)
		if err != nil || groupErr != nil || compiled.MatchString("") {
			t.failf(key, "%q is not a regular expression in RE2's syntax, or it matches empty text", expression)
			continue
		}
		valid = append(valid, group)
	}
	if len(valid) == 0 {
		return nil
	}
	return regexp.MustCompile(strings.Join(valid, "|"))
}
