package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // for machines that have no table of zones
	"unicode"

	cron "github.com/netresearch/go-cron"

	"sluice/api"
)

const (
	maxSchedules = 1024
	// maxScheduledName leaves room for an owner's name in that of a workflow.
	maxScheduledName = 200
)

// cronParser reads days as crontab(5) does: if neither kind of day starts with *, either will do. Two leap days may be eight years apart.
var cronParser = cron.MustNewParser(
	cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor | cron.DowOrDom | cron.StepWildcard,
).WithMaxSearchYears(50)

// Schedule submits a workflow at the times of a cron expression.
type Schedule struct {
	name, cron      string
	zone            *time.Location
	times           *cron.SpecSchedule
	statesOwner     bool
	owner           string // with its colon, unless it is empty
	workflow, input string
	rounded         string // a number of the input that may have lost digits
	priority        api.Priority
}

// Next returns the first tick after a time.
//
// A tick in the hour that daylight saving leaves out comes an hour later. One in the hour that it repeats
// comes only the first time, unless the schedule ticks in every hour of the day.
func (s *Schedule) Next(after time.Time) time.Time {
	for from := after.Truncate(time.Second).Add(time.Second); ; {
		period := periodAt(from.In(s.zone))
		if next := s.firstIn(period, from); next.IsZero() || period.end.IsZero() || next.Before(period.end) {
			return next
		}
		from = period.end
	}
}

// Offset says how many seconds east of UTC the schedule's zone is at a time, by this machine's table of zones.
func (s *Schedule) Offset(at time.Time) int32 {
	_, offset := at.In(s.zone).Zone()
	return int32(offset)
}

// NextSince is Next for a tick that another machine has set, with its Offset. Where their tables of zones differ,
// that counts as a change of the clocks just after the tick. Otherwise:
//
//	an outdated table has 2:00 at 1:00 UTC, and the job runs     the next gateway's has it at 2:00 UTC, and it runs again
func (s *Schedule) NextSince(tick time.Time, offset int32) time.Time {
	next := s.Next(tick)
	change := zonePeriod{start: tick.Add(time.Second), offset: int(s.Offset(tick)), before: int(offset)}
	switch settled := change.settled(); {
	case change.offset < change.before && s.times.Hour&everyHour != everyHour:
		return s.Next(settled.Add(-time.Second))
	case change.offset > change.before:
		if leftOut := s.firstIn(change, change.start); leftOut.Before(settled) && leftOut.Before(next) {
			return leftOut
		}
	}
	return next
}

const everyHour = 1<<24 - 1

// zonePeriod is a time in which a zone's clocks are not changed.
type zonePeriod struct {
	start, end     time.Time // zero if there is none
	offset, before int       // in seconds east of UTC: its own, and that of the period before
}

// settled is the end of the time that the change at the period's start repeats, or leaves out.
func (p zonePeriod) settled() time.Time {
	return p.start.Add((time.Duration(p.offset-p.before) * time.Second).Abs())
}

func periodAt(t time.Time) (p zonePeriod) {
	p.start, p.end = t.ZoneBounds()
	if !p.end.IsZero() && !p.end.After(t) { // beyond its table of changes, Go takes each year to have 365 days
		p.end = t.Add(time.Hour)
	}
	_, p.offset = t.Zone()
	_, p.before = p.start.Add(-time.Second).Zone()
	return p
}

// firstIn returns the first tick at or after a time of a period, as if that period never ended.
func (s *Schedule) firstIn(p zonePeriod, from time.Time) time.Time {
	first := func(from time.Time, offset int) time.Time {
		return s.times.Next(from.Add(-time.Second).In(time.FixedZone("", offset)))
	}
	next, settled := first(from, p.offset), p.settled()
	switch {
	case !from.Before(settled):
	case p.offset < p.before && s.times.Hour&everyHour != everyHour:
		return first(settled, p.offset)
	case p.offset > p.before:
		if leftOut := first(from, p.before); leftOut.Before(settled) && leftOut.Before(next) {
			return leftOut
		}
	}
	return next
}

// Count returns how many ticks there are from one up to a time, which is left out. It stops at most.
func (s *Schedule) Count(first, until time.Time, most int) (n int) {
	for tick := first; tick.Before(until) && n < most; tick = s.Next(tick) {
		n++
	}
	return n
}

// Latest returns the last tick up to now. first is one such tick.
func (s *Schedule) Latest(first, now time.Time) time.Time {
	after := func(seconds int) time.Time { return time.Unix(first.Unix()+int64(seconds), 0) }
	return after(sort.Search(int(now.Unix()-first.Unix()), func(seconds int) bool { return s.Next(after(seconds)).After(now) }))
}

// Run returns what a tick submits.
func (s *Schedule) Run(at time.Time) *api.SubmitRequest {
	return &api.SubmitRequest{
		Workflow: s.owner + s.name + "@" + at.UTC().Format(time.RFC3339), Name: s.owner + s.workflow,
		InputJson: s.input, Priority: s.priority,
	}
}

// CheckOwners refuses a schedule whose runs no worker with a token could be given. isOwner is nil without tokens.
func (c *Catalog) CheckOwners(isOwner func(owner string) bool) error {
	for _, s := range inOrder(c.Schedules) {
		if isOwner != nil && !(s.statesOwner && isOwner(s.owner)) {
			return fmt.Errorf("the configuration: schedules.%s.owner: must be the name of the token whose workers run it, since this gateway has --tokens. Add that token first", s.name)
		}
	}
	return nil
}

// Disowned returns the schedule as a cluster without tokens can run it.
func (s Schedule) Disowned() *Schedule {
	s.owner = ""
	return &s
}

func (c *Catalog) describeSchedules() (list []*api.Schedule) {
	for _, s := range inOrder(c.Schedules) {
		list = append(list, &api.Schedule{Name: s.name, Cron: s.cron, Zone: s.zone.String(), WorkflowName: s.owner + s.workflow})
	}
	return list
}

func (c *Catalog) parseSchedules(file *table) {
	c.Schedules = map[string]*Schedule{}
	file.each("schedules", func(name string, t *table) { c.Schedules[name] = c.parseSchedule(name, t) })
	if len(c.Schedules) > maxSchedules {
		file.failf("schedules", "there may be %d at most, and one can submit many workflows", maxSchedules)
	}
}

var ownerPattern = regexp.MustCompile(`^[\w.@-]{1,32}$`)

func (c *Catalog) parseSchedule(name string, t *table) *Schedule {
	defer t.finish()
	s := &Schedule{name: name, zone: parseZone(t), workflow: t.text("workflow", name), input: c.parseInput(t)}
	s.priority = api.Priority(api.Priority_value[strings.ToUpper(t.choice("priority", "normal", "high", "normal", "low"))])
	if s.workflow == "" || len(s.workflow) > maxScheduledName || strings.ContainsFunc(s.workflow, unicode.IsControl) {
		t.failf("workflow", "must be the name of a workflow, of 1 to %d bytes", maxScheduledName)
	}
	s.rounded = roundedNumber(get[any](t, "input", nil, "a value"))
	s.statesOwner = t.has("owner")
	if owner := t.text("owner", ""); ownerPattern.MatchString(owner) {
		s.owner = owner + ":"
	} else if owner != "" {
		t.failf("owner", "must be the name of a worker's token, not %q", owner)
	}
	s.parseCron(t)
	return s
}

func parseZone(t *table) *time.Location {
	name := t.text("zone", "UTC")
	zone, err := time.LoadLocation(name)
	if err != nil || name == "Local" { // which each gateway has its own of
		t.failf("zone", `must name a time zone, as "UTC" and "Europe/Berlin" do, not %q`, name)
		return time.UTC
	}
	return zone
}

func (s *Schedule) parseCron(t *table) {
	s.cron = strings.Join(strings.Fields(t.text("cron", "")), " ")
	parsed, err := cronParser.Parse(s.cron)
	s.times, _ = parsed.(*cron.SpecSchedule)
	switch {
	case strings.Contains(s.cron, "TZ="):
		t.failf("cron", "cannot name a time zone: give that as zone")
	case err != nil:
		t.failf("cron", `must be a minute, hour, day, month and day of the week, such as "0 2 * * *": %v`, err)
	case s.times == nil:
		t.failf("cron", `must name times of day, as "*/15 * * * *" does, not %q`, s.cron)
	case s.Next(time.Unix(0, 0)).IsZero():
		t.failf("cron", "no day is like %q", s.cron)
	}
}

// floatDigits is how many digits of a fraction are sure to outlive TOML, which gives a float for it.
const floatDigits = 15

// roundedNumber returns a fraction of an input that may have lost digits, or "".
func roundedNumber(input any) string {
	var parts []any
	switch input := input.(type) {
	case float64:
		if short, _ := strconv.ParseFloat(strconv.FormatFloat(input, 'g', floatDigits, 64), 64); short != input {
			return strconv.FormatFloat(input, 'f', -1, 64)
		}
	case []any:
		parts = input
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(input)) {
			parts = append(parts, input[name])
		}
	}
	for _, part := range parts {
		if number := roundedNumber(part); number != "" {
			return number
		}
	}
	return ""
}

func (c *Catalog) parseInput(t *table) string {
	input, err := json.Marshal(get[any](t, "input", map[string]any{}, "a value"))
	if err != nil {
		t.failf("input", "%v", err)
	} else if len(input) > c.Runtime.MaxArguments {
		t.failf("input", "has %d bytes as JSON, and max_arguments is %d", len(input), c.Runtime.MaxArguments)
	}
	return string(input)
}
