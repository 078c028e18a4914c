package main

import (
	"fmt"
	"strings"
)

// popular gives a job on a few rows that everybody wants. The database refuses about one in four, as often after a repair as before.
func (p *planner) popular(id string) job {
	j := job{ID: id, Submit: p.chance(0.5)}
	call := func(tool string, args object) {
		j.Ops = append(j.Ops, op{Do: "call", Tool: tool, Args: args, Must: p.chance(0.5)})
	}
	register := func() string { return []string{"g0", "g0", "g0", "g1"}[p.IntN(4)] }
	switch p.IntN(10) {
	case 0:
		call("pg_get", object{"key": register()})
		call("pg_count", object{"key": "q0"})
	case 1, 2, 3:
		call([]string{"pg_take", "pg_give"}[p.IntN(2)], object{"key": "q0", "n": 1 + p.IntN(2)})
	case 4, 5: // with so few values, an old read often equals the row again
		call("pg_count", object{"key": "q0"})
		call("pg_recount", object{"key": "q0", "value": object{"qty": []int{0, 0, 1, 2, 40, 41}[p.IntN(6)]}})
	default:
		j.Ops = append(j.Ops, op{Do: "update", Tool: "pg_", Key: register(), Ms: p.IntN(2)})
	}
	if p.chance(0.6) {
		call("pg_give", object{"key": fmt.Sprint("q", 2+p.IntN(900)), "n": []int{1, 1, 1, 41}[p.IntN(4)]})
	}
	if p.chance(0.3) {
		call("debit", object{"key": p.key("a", 100), "n": 1 + p.IntN(9), "memo": id + "#1"})
	}
	if p.chance(0.4) {
		call("mail", object{"key": p.key("m", 100), "n": 1, "memo": id + "#2"})
	}
	if p.chance(0.05) {
		j.Ops = append(j.Ops, op{Do: "fail"})
	}
	return j
}

// registersShown returns the run's reads of the databases' registers, whether or not it goes on to commit.
func (t trace) registersShown() (reads [][]any) {
	for _, call := range t.Calls {
		if strings.Replace(call[0].(string), "pg2_", "pg_", 1) == "pg_get" {
			reads = append(reads, call)
		}
	}
	return reads
}
