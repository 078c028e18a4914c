package main

// lent has the fields that a Decoder lends, by message. Any other is left to vtprotobuf, which copies it.
//
// Before you add a string, bytes, a list or an optional number here, see that nothing keeps it past its command.
var lent = map[string]string{
	"Batch":   "gateway commands",
	"Command": "id attempt lookup log_call report seal chunks verdicts stops_clock submit watch take gathered_steps",
	"Attempt": "workflow attempt incarnation lease deadline_us digest grant detailed exact_digest token",
	"Lookup":  "position homes",
	"LogCall": "pending_call informed",
	"PendingCall": "name service payload resources account delta tool commutes floor ceiling shares_with_opposites " +
		"configuration_version origin fresh_for_ms describes_trace",
	"Report":     "effect grant result home leadership window",
	"Result":     "kind value balance version status",
	"Seal":       "number configuration_version records opaque_reads pending_calls held result budget_ms tools lists_dropped decider",
	"Decider":    "kind service steps databases coordinators",
	"Verdicts":   "service incarnation grant verdicts server busy_us least_us",
	"Verdict":    "kind number rows written overwritten",
	"Row":        "resource value",
	"Access":     "base ops account service decided refusable chains",
	"Base":       "resource state value version position pending",
	"Op":         "kind field value delta min max refused scale",
	"OpaqueRead": "resources since",
	"Held":       "service payload resources ordered ordering_key chained referenced referenced_paths index refusable irreversible",
	"Chunks":     "home group chunks",
	"Chunk":      "number leadership previous_leadership position items",
	"Item":       "kind effect ancestor after awaited result workflow outcome",
	"Effect":     "id leadership detailed configuration_version workflow service payload writes links",
	"Links":      "ordering_keys index referenced batched gateway resources refusable irreversible home tally",
	"Write":      "resource version value",

	"Submit":                  "request digest exact_digest",
	"APISubmitRequest":        "workflow name input_json first_tried_ms key priority",
	"APIGetSubmissionRequest": "workflow wait_ms",
	"Take":                    "request timeout_us id",
	"APITake":                 "lease names slots after offers",
	"APIOffer":                "schema tries branches",
	"GatheredSteps":           "records",
	"APIRecordSteps":          "workflow grant steps",
	"APIRecordedStep":         "key result_json",
}

// appended has the fields that Append encodes itself. A message with any other is left to vtprotobuf as a whole.
var appended = map[string]string{
	"Reply":       "id outcome position clock_us bases pending_calls jobs seen_leadership seen_position lookup submission assignments workflow_name stale",
	"Lookup":      "position homes group",
	"Base":        "resource state value version position deferred pending",
	"PendingCall": "name effect origin",
	"Job":         "grant effects home wall_ms intents",
	"Intents":     "service incarnation decided decided_id intents issued orphans_before server floors",
	"Intent":      "number id steps configuration_version databases crowded_row seals_behind",
	"Reference":   "index result path",
	"Item":        "kind effect ancestor after awaited result workflow outcome",
	"Effect":      "id leadership configuration_version workflow service payload writes references first_wall_ms grants links record pending_call",
	"Links":       "ordering_keys index referenced referenced_paths batched gateway resources exact_resources irreversible home tally",
	"Write":       "resource version value",
	"OutcomeRow": "outcome digest expires_us last_effect wall_ms tools name exact_digest tombstone_expires_us tombstone_is_counted tombstone_number " +
		"mark_databases mark_incarnation mark_number",
}
