package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/tidwall/gjson"

	"sluice/internal/catalog/fastcheck"
)

// schema is a tool's JSON Schema.
type schema struct {
	source string // compact
	full   *jsonschema.Schema
	flat   *fastcheck.Schema // nil unless the schema is simple enough
}

const anySchema = `{"type":"object"}`

// parseSchema reads a schema that is written as a TOML table or as JSON in a string.
func parseSchema(t *table) *schema {
	compiled, err := compileSchema(get[any](t, "schema", anySchema, "a value"))
	if err != nil {
		t.failf("schema", "must be a JSON Schema for an object: %s", strings.Join(strings.Fields(err.Error()), " "))
		return &schema{}
	}
	return compiled
}

// builtInSchemas are compiled once, since every collection has them.
var builtInSchemas = sync.OnceValue(func() map[string]*schema {
	compiled := map[string]*schema{}
	for _, text := range []string{anySchema, getSchema, keySchema, putSchema, findSchema} {
		compiled[text], _ = compileSchemaText(text) // a constant
	}
	return compiled
})

func compileSchema(written any) (*schema, error) {
	text, isJSON := written.(string)
	if !isJSON {
		encoded, err := json.Marshal(written)
		if err != nil {
			return nil, err
		}
		text = string(encoded)
	}
	if compiled := builtInSchemas()[text]; compiled != nil {
		return compiled, nil
	}
	return compileSchemaText(text)
}

// CheckSchema returns an error if a tool could not have this schema.
func CheckSchema(text string) (err error) {
	defer survive(&err)
	_, err = compileSchemaText(text)
	return err
}

func compileSchemaText(text string) (*schema, error) {
	compact, err := compactObject(text)
	if err != nil {
		return nil, err
	}
	source := string(compact)
	document, err := decodeForSchema(source)
	if err != nil {
		return nil, err
	}
	const location = "sluice:///schema"
	compiler := jsonschema.NewCompiler()
	compiler.UseLoader(jsonschema.SchemeURLLoader{}) // a $ref reads no file
	compiler.UseRegexpEngine(compilePattern)
	if err := compiler.AddResource(location, document); err != nil {
		return nil, err
	}
	full, err := compiler.Compile(location)
	return &schema{source, full, fastcheck.Parse(source)}, err
}

// declares reports whether name is an argument. Any is, if the schema lists none.
func (s *schema) declares(name string) bool {
	properties := gjson.Get(s.source, "properties")
	return !properties.Exists() || properties.Get(name).Exists()
}

// describesArguments reports whether the schema says anything of an object's members, even that any will do.
func (s *schema) describesArguments() bool {
	keywords := gjson.GetMany(s.source, "properties", "patternProperties", "additionalProperties", "$ref", "allOf", "anyOf", "oneOf")
	return slices.ContainsFunc(keywords, gjson.Result.Exists)
}

// validate checks arguments, which have been through compactObject.
func (s *schema) validate(arguments string) error {
	if s.flat != nil && s.flat.Accepts(arguments) {
		return nil
	}
	document, err := decodeForSchema(arguments)
	if err != nil {
		return err
	}
	if steps := maxSchemaSteps; !affordable(s.full, document, &steps) {
		return errors.New("checking them against the schema would take too long, because its references multiply")
	}
	err = s.full.Validate(document)
	if invalid, ok := errors.AsType[*jsonschema.ValidationError](err); ok {
		return errors.New(describeFaults(leafFaults(invalid)))
	}
	return err
}

// maxFaults bounds the faults that an error names. Each repeats the names above its value, so
// one name of 32 kB around a list of 16,000 wrong values would take 500 MB.
const maxFaults = 16

// describeFaults returns the same text for the same faults, in whatever order they were found.
func describeFaults(faults []*jsonschema.ValidationError) string {
	slices.SortStableFunc(faults, func(a, b *jsonschema.ValidationError) int {
		return cmp.Or(slices.Compare(a.InstanceLocation, b.InstanceLocation), strings.Compare(a.SchemaURL, b.SchemaURL))
	})
	var texts []string
	for _, fault := range faults[:min(len(faults), maxFaults)] {
		texts = append(texts, strings.TrimPrefix(fault.Error(), "at '': "))
	}
	slices.Sort(texts)
	if len(faults) > maxFaults {
		texts = append(texts, fmt.Sprintf("and %d more", len(faults)-maxFaults))
	}
	return strings.Join(texts, "; ")
}

func leafFaults(err *jsonschema.ValidationError) (faults []*jsonschema.ValidationError) {
	if len(err.Causes) == 0 {
		return []*jsonschema.ValidationError{err}
	}
	for _, cause := range err.Causes {
		faults = append(faults, leafFaults(cause)...)
	}
	return faults
}

// The library works out numbers exactly, so 1e999999 would cost it a megabyte.
var tameNumber = regexp.MustCompile(`^-?[\d.]{1,100}([eE][+-]?\d{1,3})?$`)

const maxDepth = 64

func decodeForSchema(text string) (any, error) {
	document, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	return document, checkTame(document, 0)
}

func checkTame(value any, depth int) error {
	var children []any
	switch value := value.(type) {
	case json.Number:
		if !tameNumber.MatchString(string(value)) {
			return errors.New("a number may have at most 100 digits, and 3 in its exponent")
		}
	case []any:
		children = value
	case map[string]any:
		children = inOrder(value)
	}
	if depth > maxDepth {
		return fmt.Errorf("values may be nested at most %d deep", maxDepth)
	}
	for _, child := range children {
		if err := checkTame(child, depth+1); err != nil {
			return err
		}
	}
	return nil
}
