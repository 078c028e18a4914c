package leaderclient

// DialWithin is Dial, with a context from which those of its connections derive.
var DialWithin = dialWithin
