package wire

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// ToolDuty is the Duty.name of a tool.
func ToolDuty(tool string) string { return "tools." + tool }

// RecordsDuty is the Duty.name of a collection.
func RecordsDuty(collection string) string { return "records." + collection }

// PayloadDuty names the duty of an encoded Payload. One that cannot be read names no duty that exists.
func PayloadDuty(encoded []byte) string {
	var payload Payload
	_ = payload.UnmarshalVT(encoded)
	return ToolDuty(payload.Tool)
}

// Duty names the duty through which an effect is owed. All the writes of one effect are to one record.
func (e *Effect) Duty() string {
	if len(e.Writes) == 0 {
		return PayloadDuty(e.Payload)
	}
	collection, _, _ := strings.Cut(e.Writes[0].Resource, "/")
	return RecordsDuty(collection)
}

// TextDigest is the Revision.sha256 of a configuration's text.
func TextDigest(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
