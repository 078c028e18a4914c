package wire

// PendingBase returns a value that may never commit. Its position is before all hints, since any knows better once no intent writes its row.
func PendingBase(resource string, value []byte) *Base {
	return &Base{Resource: resource, Value: value, Position: 1, Pending: true}
}
