package catalog

import (
	"slices"
	"strings"
)

// Decider names what must accept the commit of a workflow that calls the tool, or is "" if nothing must.
// A workflow has at most one, since the first of two could accept and the second refuse. But see Joins, and promise.go.
func (t *Tool) Decider() string {
	switch {
	case t.Decides:
		return "tool " + t.Name
	case t.Records != nil && !t.Records.Account && t.Service.Decides, t.InLane(), t.Rechecked:
		if t.Service.asDecider != "" { // which spares a string for each pair of a run's calls
			return t.Service.asDecider
		}
		return "service " + t.Service.Name
	}
	return ""
}

// Joins reports whether two tools' deciders are both databases, which can accept a workflow together.
func (t *Tool) Joins(other *Tool) bool { return t.DecidedInLane() && other.DecidedInLane() }

// DecidedInLane reports whether the tool's decider is a database.
func (t *Tool) DecidedInLane() bool { return t.Service.HasLane && !t.Decides && t.Decider() != "" }

// InLane reports whether the tool's effect is applied in its workflow's SQL transaction.
func (t *Tool) InLane() bool { return t.Service.HasLane && t.Tier == Bufferable }

// IsIrreversibleStatement reports whether the tool is a SQL statement that runs in a transaction of its own, and cannot be undone.
func (t *Tool) IsIrreversibleStatement() bool {
	return t.Tier == Irreversible && t.Request != nil && t.Request.Statement != nil
}

// Refusable reports whether the tool makes or reads buffered writes that its service may refuse after their commit.
func (t *Tool) Refusable() bool {
	buffered := t.Tier == Bufferable || t.Records != nil && !t.Records.Account
	return buffered && t.Decider() == "" && !t.neverRefused()
}

// neverRefused is the user's word that the service takes every call of the tool. A service's word covers only its buffered writes.
func (t *Tool) neverRefused() bool {
	return t.refusal == neverRefuses || t.refusal == unstated && t.Tier != Irreversible && t.Service.NeverRefuses
}

// parseDecides reads whether a held tool decides. Its answer must be one that can be had again after
// a crash, a refusal too: a commit that rested on a lost answer could be neither made nor aborted.
func (t *Tool) parseDecides(in *table) {
	// The switch brings a refusal before the commit, so that the rest of the workflow aborts with it. The gain was not measured. It is
	// off because it needs a service that has a lookup or remembers refusals, and a workflow can make only one such call. Turn it on
	// for a call that can be refused and has no hold, or only a short one. See journal/deciding-writes.md.
	t.Decides = in.flag("decides")
	switch {
	case !t.Decides:
	case t.Tier != Irreversible:
		in.failf("decides", "is for irreversible tools")
	case t.Service.Driver == DriverWorker && (t.Dedupe != DedupeKey || !t.Service.RemembersRefusals):
		in.failf("decides", `needs dedupe = "key" and remembers_refusals, so that the function gives the same answer if it is run again`)
	case t.Dedupe != DedupeLookup && (t.Dedupe != DedupeKey || !t.Service.RemembersRefusals):
		in.failf("decides", `needs dedupe = "lookup", or dedupe = "key" on a service with remembers_refusals = true`)
	}
}

// HalfDone says, for each tool that changes something, whether it could leave a workflow half-done.
func (c *Catalog) HalfDone() (lines []string) {
	for _, tool := range inOrder(c.Tools) {
		if tool.Unlisted || tool.Service.Driver == DriverEmbedded {
			continue // written in the commit itself
		}
		if how := tool.halfDone(); how != "" {
			lines = append(lines, "tools."+tool.Name+": can leave a workflow half-done: "+how)
		} else if tool.Tier != Read {
			lines = append(lines, "tools."+tool.Name+": cannot leave a workflow half-done, since "+tool.Decider()+" decides the commit")
		}
	}
	return lines
}

// halfDone says how a committed workflow could be left without the tool's effect, or an aborted one
// with it, and how to prevent that. It is "" if neither can happen.
func (t *Tool) halfDone() string {
	switch {
	case t.Tier == Read, t.Decider() != "":
		return ""
	case t.Tier == Reversible:
		return "if the service refuses its undo, the effect stays after an abort and is parked; make sure that the undo is always accepted"
	case t.hasShortHold():
		return "if an outage outlasts its hold, it may be parked while the rest of the workflow stands; use decides = true"
	case t.Hold != nil:
		return "only if the service refuses it in spite of its hold; it is then parked, and the rest of the workflow stands"
	case t.neverRefused():
		return "only if the service refuses it in spite of never_refuses; it is then parked, and the rest of the workflow goes out"
	case t.Tier == Bufferable && t.Records != nil:
		return "if the service refuses the write, it is parked with the workflow's irreversible effects, while other writes and " +
			"reversible calls stand; give the service a decide request, or declare never_refuses if it takes every write"
	case t.Tier == Bufferable:
		return "if the service refuses the call, it is parked with the workflow's irreversible effects, while other writes and " +
			"reversible calls stand; give the tool a hold, or declare never_refuses if the service takes every call"
	case t.Service.HasLane:
		return `if the database refuses the statement, it is parked and the rest of the workflow stands; use tier = "bufferable"`
	}
	return "if the service refuses the call, it is parked and the rest of the workflow stands; give the tool a hold, or decides = true"
}

// Databases returns the services that have lanes, by name.
func (c *Catalog) Databases() []*Service {
	return slices.DeleteFunc(inOrder(c.Services), func(s *Service) bool { return !s.HasLane })
}

func (c *Catalog) joinDatabases() {
	databases := c.Databases()
	for _, service := range databases {
		service.Joins = len(databases) > 1
	}
}

// Exclusions says which tools cannot share a workflow, because each has a decider that cannot join the other's.
func (c *Catalog) Exclusions() (lines []string) {
	var groups [][]*Tool
	for _, tool := range inOrder(c.Tools) {
		if tool.Decider() == "" || tool.Isolation == Snapshot {
			continue
		}
		i := slices.IndexFunc(groups, func(group []*Tool) bool { return group[0].Decider() == tool.Decider() || group[0].Joins(tool) })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], tool)
	}
	for i, group := range groups {
		var lists []string
		byRivals := map[string][]*Tool{}
		for _, tool := range group {
			rivals := toolNames(slices.DeleteFunc(slices.Concat(groups[i+1:]...), tool.sharesAPromise))
			if byRivals[rivals] == nil && rivals != "" {
				lists = append(lists, rivals)
			}
			byRivals[rivals] = append(byRivals[rivals], tool)
		}
		for _, rivals := range lists {
			lines = append(lines, toolNames(byRivals[rivals])+" cannot share a workflow with "+rivals+", since a workflow has one decider")
		}
	}
	return lines
}

func toolNames(tools []*Tool) string {
	var names []string
	for _, tool := range tools {
		names = append(names, "tools."+tool.Name)
	}
	return strings.Join(names, ", ")
}
