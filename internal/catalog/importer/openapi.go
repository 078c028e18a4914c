package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"mime"
	"regexp"
	"slices"
	"strings"
)

type object = map[string]any

// at follows a path through objects, and returns the zero value if it does not lead to a T.
func at[T any](node any, path ...string) T {
	for _, name := range path {
		parent, _ := node.(object)
		node = parent[name]
	}
	value, _ := node.(T)
	return value
}

func keys(o object) []string { return slices.Sorted(maps.Keys(o)) }

// spec is an OpenAPI document.
type spec struct{ root object }

// FromOpenAPI drafts a configuration for an OpenAPI 3 document in JSON or YAML. What
// service leaves empty comes from the document. An operation that Sluice cannot
// make is left out, with a comment that says why.
func FromOpenAPI(service Service, document []byte) (string, error) {
	root, err := decodeDocument(document)
	if err != nil {
		return "", err
	}
	s := spec{root}
	if !strings.HasPrefix(fmt.Sprint(s.root["openapi"]), "3") {
		return "", errors.New("it is not an OpenAPI 3 document")
	}
	if service.URL = cmp.Or(service.URL, firstServer(s.root)); !strings.HasPrefix(service.URL, "http") && !strings.HasPrefix(service.URL, "${") {
		return "", errors.New("it names no server by a full URL: give --url")
	}
	if len(service.Headers) == 0 {
		service.Headers = s.credentials(strings.ToUpper(strings.ReplaceAll(service.Name, "-", "_")))
	}
	service.Done = map[string][]int{"status": {200, 201, 204}} // 202 and 207 leave open whether it was done
	f := newFile(service)
	for _, path := range keys(at[object](s.root, "paths")) {
		item := s.resolve(at[object](s.root, "paths", path))
		for _, method := range []string{"get", "post", "put", "patch", "delete"} {
			if item[method] != nil {
				s.draftOperation(f, service.URL, path, method, item)
			}
		}
	}
	return f.String(), nil
}

// servers returns the URLs that a document, a path or an operation lists for itself.
func servers(node any) (urls []string) {
	for _, server := range at[[]any](node, "servers") {
		url := at[string](server, "url")
		for name, variable := range at[object](server, "variables") {
			url = strings.ReplaceAll(url, "{"+name+"}", at[string](variable, "default"))
		}
		urls = append(urls, url)
	}
	return urls
}

func firstServer(node any) string { return cmp.Or(servers(node)...) }

var origin = regexp.MustCompile(`^https?://[^/]+`)

// checkServer leaves out an operation that has servers of its own, since a service has one URL.
func (o *operation) checkServer(url string, item object, method string) {
	own := servers(item[method])
	if len(own) == 0 {
		own = servers(item)
	}
	isOurs := func(server string) bool {
		if strings.HasPrefix(server, "/") && !strings.HasPrefix(server, "//") {
			server = origin.FindString(url) + server
		}
		return strings.TrimSuffix(server, "/") == strings.TrimSuffix(url, "/")
	}
	if len(own) > 0 && !slices.ContainsFunc(own, isOurs) && !slices.Equal(own, servers(o.root)) {
		o.obstacle = fmt.Errorf("it has its own server, %q: import the document again as another service, with that as --url, and keep only this tool", own[0])
	}
}

// credentials returns the header of the first security scheme that has one.
func (s spec) credentials(prefix string) map[string]string {
	schemes := at[object](s.root, "components", "securitySchemes")
	for _, name := range keys(schemes) {
		switch scheme := s.resolve(schemes[name]); {
		case scheme["type"] == "apiKey" && scheme["in"] == "header":
			return map[string]string{at[string](scheme, "name"): "${" + prefix + "_TOKEN}"}
		case scheme["type"] == "oauth2", strings.EqualFold(at[string](scheme, "scheme"), "bearer"):
			return map[string]string{"Authorization": "Bearer ${" + prefix + "_TOKEN}"}
		}
	}
	return nil
}

// target returns what a reference within the document points at, or nil.
func (s spec) target(ref string) object {
	pointer, local := strings.CutPrefix(ref, "#/")
	if !local {
		return nil
	}
	path := strings.Split(pointer, "/")
	for i := range path {
		path[i] = strings.NewReplacer("~1", "/", "~0", "~").Replace(path[i])
	}
	return at[object](s.root, path...)
}

func (s spec) resolve(node any) object {
	for hops := 0; hops < 16 && at[string](node, "$ref") != ""; hops++ {
		node = s.target(at[string](node, "$ref"))
	}
	return at[object](node)
}

// operation is one tool as it is being drafted.
type operation struct {
	spec
	request    request
	arguments  names
	properties object
	required   []string
	defs       object
	defNames   map[string]string // by reference
	pathHoles  map[string]string // the hole of each argument, by the document's own
	keyHeader  string
	notes      []string // what the tool cannot be given
	obstacle   error
}

var pathHole = regexp.MustCompile(`\{([^{}]+)\}`)

func (s spec) draftOperation(f *file, url, path, method string, item object) {
	o := &operation{
		spec: s, arguments: names{}, properties: object{}, defs: object{}, defNames: map[string]string{}, pathHoles: map[string]string{},
		request: request{Method: strings.ToUpper(method), Path: path, Query: map[string]string{}, Headers: map[string]string{}},
	}
	o.checkServer(url, item, method)
	o.addBody(item[method])
	seen := map[string]bool{} // an operation's parameters override its path's
	for _, p := range slices.Concat(at[[]any](item, method, "parameters"), at[[]any](item, "parameters")) {
		if p := s.resolve(p); !seen[fmt.Sprint(p["in"], " ", p["name"])] {
			seen[fmt.Sprint(p["in"], " ", p["name"])] = true
			o.addParameter(p)
		}
	}
	for _, hole := range pathHole.FindAllStringSubmatch(path, -1) {
		if !seen["path "+hole[1]] { // which the document should have described
			o.addParameter(object{"in": "path", "name": hole[1]})
		}
	}
	o.request.Path = pathHole.ReplaceAllStringFunc(path, func(hole string) string { return o.pathHoles[hole] })
	if o.obstacle != nil {
		fmt.Fprintf(f, "\n# Left out: %s %q, because %v.\n", o.request.Method, path, o.obstacle)
		return
	}
	name := f.tools.claim(cmp.Or(at[string](item, method, "operationId"), method+path))
	description := cmp.Or(at[string](item, method, "summary"), at[string](item, method, "description"))
	f.add(name, description, method == "get", &o.request, o.schema())
	for _, note := range o.notes {
		fmt.Fprintf(f, "# It refuses %s.\n", note)
	}
	if o.keyHeader != "" {
		fmt.Fprintf(f, "# It takes the header %q. If the service honours that, add dedupe = \"key\".\n", o.keyHeader)
	}
}

func (o *operation) schema() object {
	schema := object{"type": "object", "properties": o.properties, "additionalProperties": false}
	if len(o.required) > 0 {
		schema["required"] = o.required
	}
	if len(o.defs) > 0 {
		schema["$defs"] = o.defs
	}
	return schema
}

// argument declares one, and returns the hole that stands for it.
func (o *operation) argument(wanted string, schema any, description string, required bool) string {
	name, converted := o.arguments.claim(wanted), o.convert(at[object](schema))
	if description != "" {
		converted["description"] = description
	}
	if o.properties[name] = converted; required {
		o.required = append(o.required, name)
	}
	return "{" + name + "}"
}

func (o *operation) addBody(node any) {
	body := o.resolve(at[object](node, "requestBody"))
	content := at[object](body, "content")
	for _, media := range keys(content) {
		kind, _, _ := mime.ParseMediaType(media)
		isForm := kind == "application/x-www-form-urlencoded"
		if isForm || kind == "application/json" {
			o.request.Body = o.argument("body", at[object](content, media, "schema"), at[string](body, "description"), true)
			if isForm {
				o.request.Encoding = "form"
				o.restrictForm(at[object](content, media))
			}
			return
		}
	}
	if at[object](node, "requestBody") != nil {
		o.obstacle = fmt.Errorf("its body is neither JSON nor a form, but %q", keys(content))
	} else if o.request.Method != "GET" && o.request.Method != "DELETE" {
		o.request.Encoding = "none"
	}
}

func (o *operation) addParameter(p object) {
	name, required := at[string](p, "name"), at[bool](p, "required")
	hole := func() string { return o.argument(name, p["schema"], at[string](p, "description"), required) }
	switch in := p["in"]; {
	case in == "path":
		required = true
		if style := at[string](p, "style"); style != "" && style != "simple" {
			o.obstacle = fmt.Errorf("%q in its path has the style %q: write that path by hand", name, style)
		}
		o.pathHoles["{"+name+"}"] = hole()
	case in == "query":
		o.addQueryParameter(name, p)
	case in == "header" && strings.EqualFold(name, "Idempotency-Key"):
		if o.request.Method != "GET" && required {
			o.request.Headers[name] = "{@key}"
		}
		o.keyHeader = name
	case in == "header" && slices.Contains([]string{"accept", "content-type", "authorization"}, strings.ToLower(name)):
	case in == "header":
		o.request.Headers[name] = hole()
	case p == nil:
		o.obstacle = errors.New("a parameter is defined outside this file")
	case required:
		o.obstacle = fmt.Errorf("it needs the cookie %q", name)
	}
}
