package txn

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// settingsOf reads services such as "ledger@1x:pay,refund", which has the url 1 and two routes.
// A letter after the url is the id that its database shows, and ? says that it does not answer.
func settingsOf(level uint32, services string) *wire.Settings {
	settings := &wire.Settings{Level: level}
	for service := range strings.FieldsSeq(services) {
		service, routes, _ := strings.Cut(service, ":")
		name, url, _ := strings.Cut(service, "@")
		limits := &wire.ServiceLimits{Name: name, Url: uint64(url[0])}
		if id := url[1:] + "\x00"; id[0] != '?' {
			limits.ShownId = new(uint64(id[0]))
		}
		settings.Services = append(settings.Services, limits)
		for _, route := range strings.FieldsFunc(routes, func(r rune) bool { return r == ',' }) {
			settings.Routes = append(settings.Routes, &wire.Route{Name: route, Service: name})
		}
	}
	return settings
}

func TestAHistoryFollowsItsDatabasesID(t *testing.T) {
	// Each service of the first file has committed. The result is the service that answers for "a", or a part of the last file's refusal.
	// A file that starts with ! is forced.
	for files, want := range map[string]string{
		"a@1x:pay | l@2x:pay":                   "l",
		"a@1x:pay | l@2x:buy | m@3x":            "m",
		"a@1x:pay | l@1x:pay | l@2:pay":         "l",
		"a@1x:pay | l@1?:pay":                   "l",
		"a@1x:pay | l@1y:pay":                   "l",
		"a@1x:pay | l@2x:pay | a@3x:pay":        "a",
		"a@1x:pay |  | l@2x":                    "l",
		"a@1x:pay |  | l@1y":                    "may be a backup",
		"a@1x:pay |  | l@1:pay":                 "may be a backup",
		"a@1x:pay |  | l@2:pay":                 "may be a backup",
		"a@1x:pay | l@2:buy":                    "may be a backup",
		"a@1x:pay | a@1? b@2 | b@2? | b@1":      "may be a backup",
		"a@1x:pay | a@1? b@2 | b@2? | c@2":      "a",
		"a@1x:pay b@2y | b@2? | c@3y":           "a",
		"a@1x:pay |  | ! l@2 | l@2?:pay":        "a",
		"a@1x:pay | l@1x |  | l@1":              "does not show its id: give",
		"a@1x:pay | l@1x |  | ! l@1":            "l",
		"a@1x:pay |  | a@2x:pay":                "a",
		"a@1x:pay | b@2y:buy l@3x:pay":          "l",
		"a@1x:pay | a@2y:pay":                   "a",
		"a@1x:pay b@2x | b@2?:pay":              "b",
		"a@1x:pay b@2x | a@1?:pay b@3x":         "a",
		"a@1:pay |  | l@1y":                     "l",
		"a@1:pay |  | a@1y":                     "a",
		"a@1:pay |  | a@2":                      "does not show its id: give",
		"a@1x:pay |  | a@1":                     "does not show its id: give",
		"a@1x:pay | l@2:pay":                    "in two steps",
		"a@1x:pay | l@2x:pay | m@3y:pay":        "in two steps",
		"a@1x:pay | l@2?:buy":                   "has not answered",
		"a@1x:pay | a@1?:pay l@2x":              "keep one service",
		"a@1x:pay | a@3y l@2x:pay":              "another name",
		"a@1x:pay b@2x | a@1? b@2?:pay":         "keep one service",
		"a@1x:pay b@2y:buy | a@2y:buy b@1x:pay": "another name",
		"a@1x:pay b@2y:buy | a@2y:buy":          "choose another",
		"a@1x:pay | l@2x:pay m@3x":              "in a step of its own",
		"a@1x:pay | l@1x:pay | a@3y l@1?:pay":   "was named a",
	} {
		t.Run(files, func(t *testing.T) {
			m, steps := newWorld(t).machine, strings.Split(files, "|")
			m.log.Settings = settingsOf(wire.Level, steps[0])
			for _, service := range m.log.Settings.Services {
				m.tail.Require(service.Name, &wire.Confirmed{Lane: service.Name, Number: 1})
				m.tail.NoteID(service.Name, service.GetShownId())
			}
			for i, file := range steps[1:] {
				file, forced := strings.CutPrefix(file, " !")
				next := settingsOf(wire.Level, file)
				if err := m.checkHistoriesStay(&wire.Configure{Request: &api.ConfigureRequest{ParkUnroutable: forced}, Settings: next}); err != nil {
					if i+2 < len(steps) || len(want) == 1 || !strings.Contains(err.Message, want) {
						t.Fatalf("%s is refused: %v", file, err)
					}
					return
				}
				m.tail.FollowRenames(m.log.Settings, next, m.timelines)
				m.log.Settings = next
			}
			if got := m.tail.PresentName("a"); got != want {
				t.Fatalf("%s answers for its commits, want %q", got, want)
			}
		})
	}
}
