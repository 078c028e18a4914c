package scenarios

import (
	"testing"

	"sluice/client"
)

func TestGoContract(t *testing.T) { testContract(t, Build(t, "sluice/sdk/scenarios/gocontract")) }

// A clause is one program, and what docs/contract.md says becomes of it. README.md has the operations of its script.
//
// "K" in a string stands for a key, and an order, of the clause's own. The money K starts at 10, and the product K as in product.
// A name in brackets is that of the bug in journal/bugs whose program this is.
type clause struct {
	name, script string
	product      string // by default {"stock":10}
	submitTo     string
	branches     int
	before       func(*performance)
	meanwhile    func(*performance) // at the script's first wait
	inRepair     func(*performance) // at its second
	slowCharges  bool               // the shop makes charges, but does not answer until the workflow is decided
	answers      []string           // a person's, in JSON

	value     string // the workflow's, in JSON. A "?" fits anything
	refused   string // words of its error, with "|" between choices
	errorType string
	repairs   int
	stored    map[string]string // JSON by collection/key. Money K and product K are as they were, unless they are named
	effects   string            // at the shop, sorted
	check     func(*performance)
}

const (
	busy      = "busy|another task|another thread"
	nested    = "would stand after an abort"
	overwrite = "could undo a change"
	unfilled  = "a placeholder.*submit a stage after EFFECTS"

	chargeA     = `["call","charge",{"order":"K","text":"a"}]`
	chargeB     = `["call","charge",{"order":"K","text":"b"}]`
	takeSix     = `["call","take",{"key":"K","qty":6}]`
	peekAtMoney = `["snapshot",[["get","money","K"]]]`
	lookAlike   = `["text","{{sluice:5f0c2a91be07:0.reference}} {{sluice:0}}"]`
	ids         = `[["id"], ["function",[["id"]]], ["snapshot",[["id"]]]]`
	// stale is repaired once, if another workflow sets the money meanwhile.
	stale = `["get","money","K"], ["show"], ["wait"], ["set","money","K",1]`

	afterAFailedSnapshot = `[["try",["snapshot",[["raise"]]]], ["set","money","K",1]]`
)

type records = map[string]string

var contract = []clause{
	// 1. Everything takes a tx.
	{
		name:   "a job joins the workflow whose tx it holds, or is refused [unbound-job]",
		script: `[["keep"], ["wait"], ["raise"]]`, refused: "its own error|" + busy,
		meanwhile: func(p *performance) { p.commit(`[["set","money","K/a",1], ["try",["kept",["set","money","K/b",1]]]]`) },
		stored:    records{"money/K/a": "1", "money/K/b": "null"},
	},
	{
		name:   "a workflow is what it did before it returned [unawaited-work]",
		script: `[["add","K",-3], ["keep"]]`, stored: records{"money/K": "7", "money/K/late": "null"},
		check: func(p *performance) {
			p.want("the late write", p.commit(`[["try",["kept",["add","K/late",3]]]]`), `["caught"]`)
		},
	},
	{
		name:   "a workflow cannot run another",
		script: `[["run",[["add","K",1]]]]`, refused: nested,
	},
	{
		name:   "nor can its functions",
		script: `[["function",[["all",[["run",[["add","K",1]]]],[]]]]]`, refused: nested,
	},
	{
		name:   "nor can its tasks",
		script: `[["beside",["run",[["add","K",1]]]]]`, refused: nested,
	},
	{
		name:   "a workflow that is run apart commits alone",
		script: `[["apart",["run",[["add","K",1]]]], ["raise"]]`, refused: "its own error", stored: records{"money/K": "11"},
	},
	{
		name:   "the tx of a function that has raised changes nothing [nested-refusal-keeps-sibling-write]",
		script: `[["function",[["try",["function",[["update","K",{"stock":0}], ["keep"], ["raise"]]]], ["try",["kept",["update","K",{"stock":110}]]], ["update","K",{"buyer":"unpaid"}]]]]`,
		value:  `[["caught","caught",null]]`, stored: records{"products/K": `{"stock":10,"buyer":"unpaid"}`},
	},
	{
		name:   "the tx of a function that has returned ends the workflow",
		script: `[["function",[["add","K",-3], ["keep"]]], ["try",["kept",["set","money","K/b",3]]]]`, refused: "returned|ended",
	},

	// A workflow knows its id.
	{
		name:   "every tx has the workflow's id",
		script: ids, value: `["K",["K"],["K"]]`,
	},
	{
		name:   "so has every tx of a submitted workflow",
		script: ids, submitTo: "play", value: `["K",["K"],["K"]]`,
	},

	// 2. A tx does one thing at a time.
	{
		name:   "reads may overlap [drained-queue-loses-a-race]",
		script: `[["gather", ["call","quote",{"order":"a"}], ["call","quote",{"order":"b"}], ["get","money","K"], ["find","K"]], ` + chargeA + `]`,
		value:  `[["price of a","price of b",10,["K"]], "?"]`, effects: "charge(a)",
	},
	{
		name:   "a change that has lost a race does not commit beside its replacement [lost-race] [timeout-around-a-nested-job]",
		script: `[["start",` + chargeA + `], ["wait"], ["try",` + chargeB + `]]`, slowCharges: true, meanwhile: (*performance).awaitACharge,
		refused: busy, effects: "charge(a) refund(a)|",
	},
	{
		name:   "a function beside a pending change is refused at its line [pending-call-fails-a-caught-refusal]",
		script: `[["start",` + chargeA + `], ["wait"], ["try",["function",[["add","K",1], ["raise"]]]]]`, slowCharges: true, meanwhile: (*performance).awaitACharge,
		refused: busy, effects: "charge(a) refund(a)|",
	},
	{
		name:   "a function cannot use its caller's tx",
		script: `[["keep"], ["try",["function",[["try",["kept",["set","money","K",1]]]]]]]`, refused: busy,
	},
	{
		name:   "all makes changes at once",
		script: `[["all", [` + chargeA + `], [` + chargeB + `], [["wait"]]]]`, slowCharges: true, effects: "charge(a) charge(b)",
		meanwhile: func(p *performance) {
			Await(p.t, "both charges", func() bool { return len(p.shop.Effects(p.key)) == 2 })
			p.answerCharges()
		},
	},
	{
		name:   "functions in all take turns",
		script: `[["all", [["function",[["add","K",1]]]], [["function",[["add","K",2]]]], [["function",[["add","K",4]]]]]]`,
		stored: records{"money/K": "17"},
	},
	{
		name:   "many writes and a call take turns in all [many-sets-beside-a-call]",
		script: `[["all", [["function",[` + manySets(200) + `]]], [` + takeSix + `]]]`,
		stored: records{"products/K": `{"stock":4}`, "products/K/199": `{"stock":1,"buyer":"","crateCount":0,"to":null}`},
	},
	{
		name:   "branches race two charges, and the loser is refunded",
		script: raceOfCharges, branches: 2, meanwhile: (*performance).awaitACharge, effects: "charge(a) charge(b) refund(a)",
	},

	// 3. A function happens whole or not at all.
	{
		name:   "a function that raises drops its writes, and its caller keeps its own",
		script: `[["function",[["add","K",1], ["try",["function",[["add","K",100], ["delete","products","K"], ["raise"]]]], ["get","money","K"]]]]`,
		value:  `[[null,"caught",11]]`, stored: records{"money/K": "11"},
	},
	{
		name:   "a function that raises drops the writes of those that it called",
		script: `[["try",["function",[["function",[["add","K",1]]], ["raise"]]]], ["get","money","K"]]`, value: `["caught",10]`,
	},
	{
		name:   "a search sees the writes of its function, which can still be dropped",
		script: `[["try",["function",[["set","products","K/new",{}], ["delete","products","K"], ["find","K"], ["show"], ["raise"]]]], ["find","K"]]`,
		value:  `["caught",["K"]]`, check: func(p *performance) { p.want("the search", p.shown, `[[null,null,["K/new"]]]`) },
	},
	{
		name:   "an error after a read or a refused call may be caught",
		script: `[["try",["function",[["add","K",1], ["call","quote",{"order":"K"}], ["call","take",{"key":"K","qty":11}]]]], ["add","K",5]]`,
		value:  `["caught",null]`, stored: records{"money/K": "15"},
	},
	{
		name:   "an error after a charge ends the workflow",
		script: `[["try",["function",[["function",[` + chargeA + `]], ["raise"]]]]]`, refused: "its own error", effects: "charge(a) refund(a)",
	},
	{
		name:   "an error after a held call ends the workflow",
		script: `[["add","K",1], ["try",["function",[["call","book",{"order":"K"}], ["raise"]]]]]`, refused: "its own error",
	},
	{
		name:   "all drops the credit beside a debit that raises",
		script: `[["try",["all", [["function",[["add","K/b",500]]]], [["add","K",-500], ["raise"]]]], ["set","money","K/unpaid",1]]`,
		value:  `["caught",null]`, stored: records{"money/K/b": "null", "money/K/unpaid": "1"},
	},
	{
		name:   "an error in all beside a charge ends the workflow",
		script: `[["try",["all", [` + chargeA + `], [["wait"], ["raise"]]]]]`, meanwhile: (*performance).awaitACharge,
		refused: "its own error", effects: "charge(a) refund(a)",
	},
	{
		name:   "writes go ahead of a tool that uses their collection",
		script: `[["function",[["update","K",{"stock":50}], ` + takeSix + `, ["get","products","K"]]]]`,
		value:  `[[null,"?",44]]`, stored: records{"products/K": `{"stock":44}`},
	},
	{
		name:   "an error after writes have gone ahead ends the workflow [unrelated-statement-sends-records-ahead]",
		script: `[["try",["function",[["update","K",{"stock":1}], ["try",` + takeSix + `], ["raise"]]]]]`, refused: "its own error",
	},

	// 4. A record is JSON.
	{
		name:    "an update leaves other members as they are, or absent [set-rewrites-an-untouched-member] [made-default-arrives-set]",
		product: `{"stock":10,"at":"2027-01-08T00:00:00.000Z","to":{"city":"Hull","street":"Quay"}}`,
		script:  `[["get","products","K"], ["update","K",{"stock":9}]]`,
		stored:  records{"products/K": `{"stock":9,"at":"2027-01-08T00:00:00.000Z","to":{"city":"Hull","street":"Quay"}}`},
	},
	{
		name:   "an update writes a member that equals its default",
		script: `[["get","products","K"], ["update","K",{"buyer":""}]]`, stored: records{"products/K": `{"stock":10,"buyer":""}`},
	},
	{
		name:    "a field has one name [aliased-record-splits-in-two]",
		product: `{"crateCount":3}`, script: `[["get","products","K"], ["update","K",{"crateCount":13}], ["set","products","K/new",{"crateCount":2}]]`,
		stored: records{"products/K": `{"crateCount":13}`, "products/K/new": `{"stock":0,"buyer":"","crateCount":2,"to":null}`},
	},
	{
		name:    "an update does not replace a nested object with a member that its type lacks",
		product: `{"to":{"city":"Hull","street":"Quay"}}`, script: `[["update","K",{"to":{"city":"Leith"}}]]`, refused: "not know",
	},
	{
		name:   "an update needs a record",
		script: `[["try",["update","K/none",{"stock":1}]]]`, value: `["caught"]`, stored: records{"products/K/none": "null"},
	},
	{
		name:   "set does not replace an object that another function has read",
		script: `[["function",[["get","products","K"]]], ["function",[["set","products","K",{"stock":9}]]]]`, refused: "(?i)update",
	},
	{
		name:   "nor one that a function has read before it raised",
		script: `[["try",["function",[["get","products","K"], ["raise"]]]], ["set","products","K",{"stock":9}]]`, refused: "(?i)update",
	},
	{
		name:   "the reading of a function that has raised is from before its dropped write",
		script: `[["try",["function",[["add","K",5], ["raise"]]]], ["set","money","K",9]]`, stored: records{"money/K": "9"},
	},
	{
		name:   "set does not replace an object that a search has found",
		script: `[["find","K"], ["set","products","K",{"stock":9}]]`, refused: "(?i)update",
	},
	{
		name:   "set may follow a delete, and writes every field",
		script: `[["get","products","K"], ["delete","products","K"], ["set","products","K",{"stock":9}]]`,
		stored: records{"products/K": `{"stock":9,"buyer":"","crateCount":0,"to":null}`},
	},
	{
		name:   "an old value does not undo an add [equal-assignment-is-unseen]",
		script: `[["function",[["get","products","K"], ` + takeSix + `, ["update","K",{"stock":10}]]]]`, refused: overwrite,
	},
	{
		name:   "nor does it after a second read [second-read-lets-an-old-value-undo-an-add]",
		script: `[["function",[["get","products","K"], ` + takeSix + `, ["get","products","K"], ["update","K",{"stock":9}]]]]`, refused: overwrite,
	},
	{
		name:   "nor on its way from one function to another",
		script: `[["function",[["get","products","K"]]], ` + takeSix + `, ["function",[["update","K",{"stock":9}]]]]`, refused: overwrite,
	},
	{
		name:   "nor does a delete",
		script: `[["get","products","K"], ` + takeSix + `, ["delete","products","K"]]`, refused: overwrite,
	},
	{
		name:   "an old value does not undo a function's write",
		script: `[["get","money","K"], ["function",[["add","K",5]]], ["set","money","K",9]]`, refused: overwrite,
	},
	{
		name:    "nor does one function of all undo another's write [tx-all-loses-an-update]",
		script:  `[["get","money","K"], ["all", [["function",[["set","money","K",9]]]], [["function",[["set","money","K",8]]]]]]`,
		refused: overwrite,
	},
	{
		name:   "nor without transactional functions",
		script: `[["get","money","K"], ["all", [["set","money","K",9]], [["set","money","K",8]]]]`, refused: overwrite,
	},
	{
		name:   "a function after all goes by the latest of its readings",
		script: `[["all", [["function",[["add","K",1]]]], [["function",[["add","K",2]]]]], ["function",[["set","money","K",20]]]]`,
		stored: records{"money/K": "20"},
	},
	{
		name:   "a list is not replaced if its items have a member that their type lacks [python-set-of-a-list-drops-members]",
		script: `[["call","routes.put",{"key":"K","value":[{"city":"Hull","street":"Quay"}]}], ["extend","K","Leith"]]`, refused: "not know",
	},
	{
		name:   "any other list may be",
		script: `[["call","routes.put",{"key":"K","value":[{"city":"Hull"}]}], ["extend","K","Leith"]]`,
		stored: records{"routes/K": `[{"city":"Hull"},{"city":"Leith"}]`},
	},
	{
		name:   "another member may be written after an add",
		script: `[["function",[["get","products","K"], ` + takeSix + `, ["update","K",{"buyer":"ada"}]]]]`,
		stored: records{"products/K": `{"stock":4,"buyer":"ada"}`},
	},
	{
		name:   "a function of their own may read and write after an add",
		script: `[["get","products","K"], ` + takeSix + `, ["function",[["get","products","K"], ["update","K",{"stock":3}]]]]`,
		stored: records{"products/K": `{"stock":3}`},
	},
	{
		name:   "a write stores the value that it is given, even in a transfer to oneself",
		script: `[["get","money","K"], ["get","money","K"], ["set","money","K",7], ["set","money","K",13]]`, stored: records{"money/K": "13"},
	},

	// 5. A step is a declared function.
	{
		name:      "a repair reuses a step before the changed answer, and after it only a pure one",
		script:    `[["step","fresh","a"], ["step","fresh","a"], ["get","money","K"], ["step","fresh","a"], ["step","pure_fresh","a"], ` + stale + `]`,
		meanwhile: meddle, repairs: 1, stored: records{"money/K": "1"},
		check: func(p *performance) {
			first, second := p.shown[0], p.shown[1]
			equal(p.t, "which results are the same", []bool{first[0] == first[1], first[0] == second[0], first[1] == second[1], first[3] == second[3], first[4] == second[4]},
				[]bool{false, true, true, false, true})
		},
	},
	{
		name:      "steps side by side keep their own results, and the step after them its own",
		script:    `[["all", [["call","quote",{"order":"K"}], ["step","fresh","a"]], [["step","fresh","a"]], [["step","fresh","a"]]], ["step","fresh","a"], ` + stale + `]`,
		meanwhile: meddle, repairs: 1, stored: records{"money/K": "1"},
		check: func(p *performance) { equal(p.t, "the steps of the repair", p.shown[1][:2], p.shown[0][:2]) },
	},
	{
		name:   "a step returns a copy, with the id of its own run [unseen-step-input] [step-picks-from-afar]",
		script: `[["echo"], ` + stale + `]`, meanwhile: meddle, repairs: 1, stored: records{"money/K": "1"},
		check: func(p *performance) { p.want("the runs", p.shown, `[[[true,false],10], [[true,false],4]]`) },
	},
	{
		name:   "a step that reads a global is not reused after a stale read",
		script: `[["function",[["peek","K"]]], ` + stale + `]`, meanwhile: meddle, repairs: 1, stored: records{"money/K": "1"},
		check: func(p *performance) { p.want("the runs", p.shown, `[[[10],10], [[4],4]]`) },
	},
	{
		name:   "a step's events outlive a pause, and nobody is asked twice [stream-in-a-stale-context] [first-use-fails-a-question]",
		script: `[["draft"], ["show"], ["pause","send it?"], ["pause","send it?"]]`, submitTo: "play", answers: []string{"true", "false"},
		value: `["?",null,true,false]`,
		check: func(p *performance) {
			text := p.shown[0][0].([]any)[1]
			for _, run := range p.shown {
				equal(p.t, "what was shown and returned", run[0], []any{text, text})
			}
		},
	},

	// Repeats, and results.
	{
		name:   "code that repeats a change aborts",
		script: `[` + chargeA + `, ["try",` + chargeA + `]]`, refused: "twice", effects: "charge(a) refund(a)",
	},
	{
		name:      "a repeat that follows from a stale answer is repaired [torn-read-aborts-a-sound-workflow]",
		script:    `[["get","money","K"], ["wait"], ` + chargeA + `, ["by_run", [` + chargeA + `], [` + chargeB + `]]]`,
		meanwhile: meddle, repairs: 1, stored: records{"money/K": "4"}, effects: "charge(a) charge(b)",
	},
	{
		name:   "a tool may declare that its repeats are meant",
		script: `[["call","restock",{"key":"K"}], ["call","restock",{"key":"K"}]]`, stored: records{"products/K": `{"stock":12}`},
	},
	{
		name:   "bytes reach the workflow and the undo",
		script: `[["label","K"], ["show"], ["raise"]]`, refused: "its own error",
		check: func(p *performance) {
			p.want("the label", p.shown, `[["fbff00"]]`)
			p.want("what the undo was given", p.await("undone", func(e event) bool { return e.Event == "undone" }).Value, `"fbff00"`)
		},
	},
	{
		name:   "bytes travel as standard base64",
		script: `[["call","label",{"order":"K"}]]`, value: `["+/8A"]`,
	},

	// Snapshots.
	{
		name:   "a snapshot is only input, so no change makes it stale",
		script: `[["snapshot",[["get","money","K"], ["find","K"]]], ["wait"], ` + chargeA + `]`, meanwhile: meddle,
		value: `[[10,["K"]],null,"?"]`, stored: records{"money/K": "4"}, effects: "charge(a)",
	},
	{
		name:   "a repair keeps a snapshot",
		script: `[` + peekAtMoney + `, ["get","money","K"], ["wait"], ["set","money","K",1]]`, meanwhile: meddle,
		value: `[[10],4,null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:   "but not one that follows an answer which has changed",
		script: `[["get","money","K"], ` + peekAtMoney + `, ["wait"], ["set","money","K",1]]`, meanwhile: meddle,
		value: `[4,[4],null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:   "a snapshot that fails leaves the next its own result",
		script: `[["try",["snapshot",[["raise"]]]], ` + peekAtMoney + `, ["get","money","K"], ["wait"], ["set","money","K",1]]`, meanwhile: meddle,
		value: `["caught",[10],4,null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:   "the history knows of a snapshot that fails, whose error may quote a secret",
		script: afterAFailedSnapshot, stored: records{"money/K": "1"},
		check: func(p *performance) { p.wantInHistory(afterAFailedSnapshot, "(snapshot)") },
	},
	{
		name:   "a snapshot writes no record",
		script: `[["snapshot",[["set","money","K",1]]]]`, refused: "may only read",
	},
	{
		name:   "a snapshot makes no call that changes something",
		script: `[["snapshot",[` + chargeA + `]]]`, refused: "may only read",
	},
	{
		name:   "a snapshot has no step",
		script: `[["snapshot",[["try",["step","fresh","a"]]]]]`, refused: "may only read",
	},
	{
		name:   "what a snapshot has read is not overwritten without a get",
		script: `[` + peekAtMoney + `, ["set","money","K",9]]`, refused: "only in a snapshot",
	},
	{
		name:   "nor is what its search has covered",
		script: `[["snapshot",[["find","K"]]], ["function",[["delete","products","K"]]]]`, refused: "only in a snapshot",
	},
	{
		name:   "nor by an update, whose own read the program never sees [update-after-snapshot-loses-a-commit]",
		script: `[["snapshot",[["get","products","K"]]], ["update","K",{"stock":9}]]`, refused: "only in a snapshot",
	},
	{
		name:   "nor by a set that a search overtakes [set-then-find-after-snapshot-loses-a-commit]",
		script: `[["snapshot",[["get","products","K"]]], ["function",[["set","products","K",{"stock":9}], ["find","K"]]]]`, refused: "only in a snapshot",
	},
	{
		name:   "nor if the get comes too late",
		script: `[["snapshot",[["get","products","K"]]], ["function",[["update","K",{"stock":9}], ["get","products","K"]]]]`, refused: "only in a snapshot",
	},
	{
		name:    "nor by a set after an update that was dropped",
		script:  `[["snapshot",[["get","products","K"]]], ["try",["function",[["update","K",{"stock":1}], ["raise"]]]], ["set","products","K",{"stock":9}]]`,
		refused: "only in a snapshot",
	},
	{
		name:   "an update may follow a snapshot and a get",
		script: `[["snapshot",[["find","K"]]], ["get","products","K"], ["update","K",{"stock":9}]]`, stored: records{"products/K": `{"stock":9}`},
	},
	{
		name:      "a snapshot is not given the result of another that had its place [snapshot-gets-another-snapshots-result]",
		script:    `[["by_run", [` + peekAtMoney + `], [["snapshot",[["find","K"]]]]], ["get","money","K"], ["wait"], ["set","money","K",1]]`,
		meanwhile: meddle, value: `[[[["K"]]],4,null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:      "nor of one that made the same reads",
		script:    `[["by_run", [` + peekAtMoney + `], [["snapshot",[["get","money","K"], ["text","b"]]]]], ["get","money","K"], ["wait"], ["set","money","K",1]]`,
		meanwhile: meddle, value: `[[[10,"b"]],4,null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:      "a snapshot that reads more than its record is taken anew, whatever it catches",
		script:    `[["by_run", [` + peekAtMoney + `], [["snapshot",[["get","money","K"], ["try",["find","K"]]]]]], ["get","money","K"], ["wait"], ["set","money","K",1]]`,
		meanwhile: meddle, value: `[[[4,["K"]]],4,null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:   "what a snapshot has read is not overwritten after a pause",
		script: `[` + peekAtMoney + `, ["pause","go on?"], ["set","money","K",9]]`, submitTo: "play", answers: []string{"true"},
		refused: "only in a snapshot", errorType: "parked",
	},
	{
		name: "a snapshot outlasts a repair in which a get overtakes the search that had spared it [snapshot-with-all-asks-for-ever]",
		script: `[["by_run", [["snapshot",[["find","K"], ["get","products","K"], ["get","money","K"]]]],
			[["snapshot",[["get","products","K"], ["find","K"], ["get","money","K"]]]]], ["get","money","K"], ["wait"], ["set","money","K",1]]`,
		meanwhile: meddle, value: `[[[10,["K"],10]],4,null,null]`, repairs: 1, stored: records{"money/K": "1"},
	},
	{
		name:   "a snapshot whose reads are too large for one step outlasts a pause [large-snapshot-asks-for-ever]",
		before: storeLargeProducts, submitTo: "play", answers: []string{"true"},
		script: `[["snapshot",[["find","K/0/"], ["find","K/1/"], ["get","money","K"]]], ["apart",["run",[["set","money","K",4]]]], ["pause","go on?"]]`,
		value:  `[["?","?",10],"?",true]`, stored: records{"money/K": "4"},
	},
	{
		name:   "a snapshot outlasts a pause",
		script: `[` + peekAtMoney + `, ["apart",["run",[["set","money","K",4]]]], ["pause","go on?"]]`, submitTo: "play", answers: []string{"true"},
		value: `[[10],"?",true]`, stored: records{"money/K": "4"},
	},

	// A placeholder that leaves the program is filled in, or is refused before the commit.
	{
		name:   "a held call's placeholder is filled in",
		script: `[["booked","K",["quiet",["call","email",{"order":"K","text":"see $ref"}]]]]`, effects: "book() email(see ref-K)",
	},
	{
		name:   "a workflow may end with a held call, and return its placeholder [returned-placeholder]",
		script: `[` + chargeA + `, ["call","book",{"order":"K"}]]`, effects: "book() charge(a)",
	},
	{
		name:   "so may a submitted workflow",
		script: `[["call","book",{"order":"K"}]]`, submitTo: "play", effects: "book()",
	},
	{
		name:   "but a caller is not given a placeholder for a value [placeholder-as-a-result]",
		script: `[["booked","K",["text","It is $ref."]]]`, refused: "the result has " + unfilled,
	},
	{
		name:   "nor one that a held call uses too",
		script: `[["booked","K",["function",[["call","email",{"order":"K","text":"$ref"}], ["text","$ref"]]]]]`, refused: "the result has " + unfilled,
	},
	{
		name:   "nor an altered one, by a submitted workflow",
		script: `[["booked","K",["text","$url"]]]`, submitTo: "play", refused: "the result has " + unfilled, errorType: "parked",
	},
	{
		name:   "a record cannot keep a placeholder",
		script: `[["booked","K",["update","K",{"buyer":"of $ref"}]]]`, refused: unfilled,
	},
	{
		name:   "nor an altered one",
		script: `[["booked","K",["set","products","K",{"buyer":"$url"}]]]`, refused: unfilled,
	},
	{
		name:   "a read is not given a placeholder",
		script: `[["booked","K",["call","quote",{"order":"K","text":"$ref"}]]]`, refused: unfilled,
	},
	{
		name:   "nor is a snapshot's read given an altered one",
		script: `[["booked","K",["snapshot",[["call","quote",{"order":"K","text":"$url"}]]]]]`, refused: unfilled,
	},
	{
		name:   "nor is a reversible call",
		script: `[["booked","K",["call","charge",{"order":"K","text":"$url"}]]]`, refused: unfilled,
	},
	{
		name:   "nor a held call, beside a whole one",
		script: `[["booked","K",["quiet",["call","email",{"order":"K","text":"$ref is at /track?id=$url"}]]]]`, refused: unfilled,
	},
	{
		name:   "a child is not given a placeholder",
		script: `[["booked","K",["submit","K/child",[["text","$url"]]]]]`, refused: "the input of play has " + unfilled,
	},
	{
		name:   "nor named by one",
		script: `[["booked","K",["quiet",["submit","K/$ref",[]]]]]`, refused: "the id of play has " + unfilled,
	},
	{
		name:   "a signal cannot carry a placeholder out",
		script: `[["booked","K",["signal","K/stage","$ref"]]]`, refused: nested,
	},
	{
		name:   "a step may record a placeholder",
		script: `[["booked","K",["quiet",["step","fresh","$ref"]]]]`, effects: "book()",
	},
	{
		name:   "text that looks like a placeholder stays text",
		script: `[["booked","K",` + lookAlike + `], ["submit","K/child",[` + lookAlike + `]]]`, effects: "book()",
		value: `["{{sluice:5f0c2a91be07:0.reference}} {{sluice:0}}", "K/child"]`,
		check: func(p *performance) {
			result, err := client.Await[any](p.t.Context(), p.client, p.key+"/child")
			must(p.t, err)
			p.want("the child's result", result, `["{{sluice:5f0c2a91be07:0.reference}} {{sluice:0}}"]`)
		},
	},

	// Submitted workflows.
	{
		name:   "Fail is final",
		script: `[` + chargeA + `, ["fail"]]`, submitTo: "play", refused: "a deliberate no", errorType: "failed", effects: "charge(a) refund(a)",
	},
	{
		name:   "a refusal that nobody catches is final",
		script: `[` + chargeA + `, ["call","take",{"key":"K","qty":11}]]`, submitTo: "play", refused: "refused", errorType: "failed", effects: "charge(a) refund(a)",
	},
	{
		name:   "an error is tried again, and then parked",
		script: `[` + chargeA + `, ["raise"]]`, submitTo: "play", refused: "its own error", errorType: "parked", effects: "charge(a) charge(a) refund(a) refund(a)",
	},
	{
		name:   "a submitted workflow has branches too",
		script: raceOfCharges, submitTo: "race", meanwhile: (*performance).awaitACharge, effects: "charge(a) charge(b) refund(a)",
	},
	{
		name:   "a branch that pauses goes on alone",
		script: `[["branch", [` + chargeA + `, ["call","hang",{"order":"K"}]], [` + chargeB + `, ["pause","go on?"]]]]`, submitTo: "race", answers: []string{"true"},
		value: `[["?",true]]`, effects: "charge(a) charge(b) refund(a)|charge(b)",
	},
}

// In raceOfCharges the first branch charges and then hangs in a read, so the second wins.
const raceOfCharges = `[["branch", [` + chargeA + `, ["call","hang",{"order":"K"}]], [["wait"], ` + chargeB + `]]]`

func meddle(p *performance) { p.put("money", "4") }
