package history

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sluice/internal/catalog"
)

// What a viewer is shown outside the history passes these two lists. Any other text may quote a workflow's values,
// so a field that is added to the API is hidden until it is listed here.
var (
	// plainMessages have no workflow's values, or have been redacted as a history.
	plainMessages = []protoreflect.Name{"Tool", "Schedule", "Replica", "Gateway", "Home", "Lease", "Configuration", "History", "Finished"}
	// plainFields are ids and names.
	plainFields = []protoreflect.Name{
		"workflow", "holder", "frontier", "worker", "unsettled", "name", "service", "coordinator", "tool", "hold", "unchecked",
		"tier", "by", "approved_by", "missing", "cursor", "referenced_as",
	}
)

// ForViewer returns a response without the values that the settings hide. Only the gateway that ran a workflow knew what
// its redacted members held, so while `redact` is set, whatever may quote one is withheld whole.
func ForViewer(settings catalog.History, response proto.Message) proto.Message {
	if settings.Redact == nil && settings.RedactText == nil {
		return response
	}
	shown := proto.Clone(response)
	hideIn(settings, shown.ProtoReflect())
	return shown
}

func hideIn(settings catalog.History, m protoreflect.Message) {
	if slices.Contains(plainMessages, m.Descriptor().Name()) {
		return
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
			m.Clear(field)
		case field.IsList():
			for i := range value.List().Len() {
				value.List().Set(i, hideField(settings, field, value.List().Get(i)))
			}
		default:
			m.Set(field, hideField(settings, field, value))
		}
		return true
	})
}

func hideField(settings catalog.History, field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	if field.Kind() == protoreflect.MessageKind {
		hideIn(settings, value.Message())
	}
	if field.Kind() != protoreflect.StringKind || slices.Contains(plainFields, field.Name()) {
		return value
	}
	text, f := value.String(), &fields{}
	f.unknown = settings.Redact != nil
	if strings.HasSuffix(string(field.Name()), "_json") {
		f.values = []*string{&text}
	} else {
		f.texts = []*string{&text}
	}
	f.redact(settings)
	return protoreflect.ValueOfString(text)
}
