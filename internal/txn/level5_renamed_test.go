package txn

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestAtLevel5AHistoryFollowsItsURLAndItsRoutes(t *testing.T) {
	// Each service of the first file has committed. The result is the service that answers for "a", or a part of the last file's refusal.
	for files, want := range map[string]string{
		"a@1:pay | l@1:pay | l@2:pay":                     "l",
		"a@1:pay | l@1:pay | l@2:pay | m@2:pay":           "m",
		"a@1:pay | l@1:pay | l@2:pay | a@2:pay":           "a",
		"a@1:pay | l@1:pay | l@2:pay | b@1 l@2:pay":       "l",
		"a@1:pay | l@1:pay | l@2:pay |  | m@2":            "m",
		"a@1:pay | l@1:pay | b@1 l@1:pay":                 "l",
		"a@1:pay | l@1:buy | b@1 l@1:buy":                 "l",
		"a@1:pay | l@1:buy | b@1 m@1:buy":                 "m",
		"a@1:pay | b@1 l@1:pay":                           "l",
		"a@1:pay b@1 | b@1 l@1:buy":                       "l",
		"a@1:pay b@1 | b@1":                               "b",
		"a@1:pay b@1 c@1 | b@1 c@1":                       "b",
		"a@1:pay b@1:buy | b@1:buy | b@1:buy l@1:pay":     "l",
		"a@1:pay b@1 | b@1 | a@1:pay b@1":                 "a",
		"a@1:pay b@1 | a@2:pay b@2":                       "a",
		"a@1:pay b@1 | a@2:pay b@1":                       "a",
		"a@1:pay |  | a@2:pay":                            "a",
		"a@1:pay b@2:buy | a@2:pay b@2:buy | a@2:pay,buy": "a",
		"a@1:pay,buy | l@1:pay m@1:buy":                   "in a step of its own",
		"a@1:pay | l@1:pay | a@1 l@1:pay":                 "another name",
		"a@1:pay | l@1:pay | a@3 b@1 l@1:pay":             "another name",
		"a@1:pay | l@1:pay | a@1 l@2:pay":                 "another name",
		"a@1:pay | a@2 l@1:pay":                           "another name",
		"a@1:pay b@2:buy | b@2:buy | a@2:buy":             "choose another",
		"a@1:pay b@2:buy | a@2:buy":                       "choose another",
		"a@1:pay b@2:buy | a@2:buy b@1:pay":               "choose another",
	} {
		t.Run(files, func(t *testing.T) {
			m, steps := newWorld(t).machine, strings.Split(files, "|")
			m.log.Settings = settingsOf(5, steps[0])
			for _, service := range m.log.Settings.Services {
				m.tail.Require(service.Name, &wire.Confirmed{Lane: service.Name, Number: 1})
			}
			for i, file := range steps[1:] {
				next := settingsOf(5, file)
				if err := m.checkHistoriesStay(&wire.Configure{Request: &api.ConfigureRequest{ParkUnroutable: true}, Settings: next}); err != nil {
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
