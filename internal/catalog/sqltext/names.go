package sqltext

import "regexp"

// runsItsArgument matches the compiled functions that take a query, or a table's name, as a string.
var runsItsArgument = regexp.MustCompile(`_to_xml|ts_stat|ts_rewrite|dblink|crosstab|connectby`)

// Words returns all that could be a name.
func (t Text) Words() []string {
	words := make([]string, len(t))
	for i, token := range t {
		words[i] = token.name()
	}
	return words
}

// Fields returns every name that follows a dot, with that dot. PostgreSQL takes c.balance for balance(c), if c has no such column.
func (t Text) Fields() (names []string) {
	for i := 1; i < len(t); i++ {
		if t[i-1].is(".") {
			names = append(names, "."+t[i].name())
		}
	}
	return names
}
