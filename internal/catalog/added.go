package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A function may gain optional arguments while its old workers run (F8). The stored declaration lists those **added** arguments, and its
// contract leaves them out, so all that is owed stays valid. A call that gives one goes only to a worker that has it. Otherwise:
//
//	a new worker commits a refund with partial = true     an old one ignores that argument, and refunds everything

// Argument stands for an argument's name and its type.
type Argument = uint64

func (d Declared) properties() map[string]any {
	schema, _ := d.contract["schema"].(map[string]any)
	properties, _ := schema["properties"].(map[string]any)
	return properties
}

// arguments returns those of the function's arguments whose names are chosen.
func (d Declared) arguments(isChosen func(name string) bool) map[string]Argument {
	chosen := map[string]Argument{}
	for name, schema := range d.properties() {
		if isChosen(name) {
			chosen[name] = digest(name, asJSON(schema))
		}
	}
	return chosen
}

// OptionalArguments returns those that the function takes, and that a call may leave out.
func (d Declared) OptionalArguments() []Argument {
	optional := optionalArgumentsOf(d.contract["schema"]).names
	return slices.Collect(maps.Values(d.arguments(func(name string) bool { return optional[name] })))
}

// contractWithout returns the contract that the function had before it gained some arguments.
func (d Declared) contractWithout(names []string) map[string]any {
	properties := maps.Clone(d.properties())
	if len(names) == 0 || properties == nil {
		return d.contract
	}
	maps.DeleteFunc(properties, func(name string, _ any) bool { return slices.Contains(names, name) })
	contract, schema := maps.Clone(d.contract), maps.Clone(d.contract["schema"].(map[string]any))
	if schema["properties"] = properties; len(properties) == 0 {
		delete(schema, "properties") // as normalSchema does
	}
	contract["schema"] = schema
	return contract
}

// beyond returns the arguments that d has and other lacks, and reports whether they are the only difference. A required one is not.
func (d Declared) beyond(other Declared) (names []string, areAll bool) {
	for name := range d.properties() {
		if _, shared := other.properties()[name]; !shared {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, len(names) > 0 && asJSON(d.contractWithout(names)) == asJSON(other.contract) && d.resultDifference(other) == ""
}

// precedes reports whether d is a stored function as it was before some of its added arguments.
func (d Declared) precedes(stored Declared) bool {
	lacked, areAll := stored.beyond(d)
	return areAll && !slices.ContainsFunc(lacked, func(name string) bool { return !slices.Contains(stored.added, name) })
}

// Beside returns a worker's declarations as they can stand beside those that a cluster has, with no contract replaced.
// One that only adds optional arguments says which. One that only lacks added arguments takes the stored one's.
func Beside(present, own []*api.Declaration) []*api.Declaration {
	stored := map[string]*api.Declaration{}
	for _, declaration := range present {
		stored[Identify(declaration).Path()] = declaration
	}
	own = slices.Clone(own)
	for i, declaration := range own {
		found := stored[Identify(declaration).Path()]
		if declaration.GetTool() == nil || found.GetTool() == nil || declaration.GetTool().SchemaJson == found.GetTool().SchemaJson {
			continue
		}
		d, earlier := Describe(declaration), Describe(found)
		if names, areAll := d.beyond(earlier); areAll {
			own[i] = wire.Copy(declaration)
			wider := own[i].GetTool()
			wider.AddedArguments = slices.Concat(earlier.added, names)
			wider.ResultSchemaJson = cmp.Or(found.GetTool().ResultSchemaJson, wider.ResultSchemaJson) // as in reworded
		} else if d.precedes(earlier) {
			own[i] = wire.Copy(declaration) // whose word on all but the arguments still counts
			narrower := own[i].GetTool()
			narrower.SchemaJson, narrower.AddedArguments = found.GetTool().SchemaJson, found.GetTool().AddedArguments
		}
	}
	return own
}

// Under returns a worker's function with the contract that it has in a catalog to which it has been added.
func (d Declared) Under(c *Catalog) Declared {
	if service := c.Services[d.Service()]; service != nil {
		d.added = slices.Collect(maps.Keys(service.added))
	}
	return d
}

// AddedIn returns the added arguments that a call of a hosted function gives.
func (s *Service) AddedIn(arguments []byte) (given []Argument) {
	if len(s.added) == 0 {
		return nil
	}
	for name := range gjson.ParseBytes(arguments).ForEach {
		if argument, isAdded := s.added[name.Str]; isAdded {
			given = append(given, argument)
		}
	}
	return given
}
