package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// plan returns the jobs of the named stages and of those that they need, or of all if none is named.
func plan(stages []stage, names, flags []string, cores int) (jobs []*job, err error) {
	chosen, err := choose(stages, names)
	if err != nil {
		return nil, err
	}
	unclaimed, err := listTests("-race")
	if err != nil {
		return nil, err
	}
	stalls, err := listTests()
	if err != nil {
		return nil, err
	}
	stalls.remove(unclaimed)
	for _, s := range stages {
		tests := unclaimed.take(s.packages)
		if s.alone {
			tests = stalls
		}
		switch {
		case !chosen[s.name]:
		case s.command != "":
			jobs = append(jobs, &job{stage: s, name: s.name, command: []string{"sh", "-c", s.command}})
		default:
			jobs = append(jobs, s.shard(tests, flags, cores)...)
		}
	}
	return jobs, nil
}

func choose(stages []stage, names []string) (map[string]bool, error) {
	chosen := map[string]bool{}
	for _, s := range slices.Backward(stages) { // a stage comes after those that it needs
		chosen[s.name] = chosen[s.name] || len(names) == 0 || slices.Contains(names, s.name)
		for _, need := range s.needs {
			chosen[need] = chosen[need] || chosen[s.name]
		}
	}
	for _, name := range names {
		if !chosen[name] {
			return nil, fmt.Errorf("there is no stage %q, only %s", name, slices.Sorted(maps.Keys(chosen)))
		}
	}
	return chosen, nil
}

// shard deals a stage's tests out to as many jobs as can run at once. A -run among the flags replaces that.
func (s stage) shard(tests suite, flags []string, cores int) (jobs []*job) {
	shards := max(1, min(s.shards, cores/s.cores))
	if slices.ContainsFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, "-run") }) {
		shards = 1
	}
	hands, names, sharing := make([][]string, shards), tests.names(), shards
	if i := slices.Index(names, s.long); i >= 0 && shards > 2 {
		sharing--
		hands[sharing], names = []string{s.long}, slices.Delete(names, i, i+1)
	}
	for i, name := range names {
		hands[i%sharing] = append(hands[i%sharing], name)
	}
	cores = min(cores, s.cores)
	for i, hand := range hands {
		j := &job{stage: s, name: s.name, command: []string{
			"go", "test", tags, cmp.Or(s.instrument, "-race"), "-vet=off", "-count=1", "-timeout=45m",
			fmt.Sprint("-p=", (cores+1)/2), fmt.Sprint("-parallel=", cmp.Or(s.parallel, cores)),
		}}
		if i > 0 || s.alone {
			j.command = append(j.command, "-run="+anyOf(hand))
		} else if shards > 1 { // it runs all that the others do not, so no test can fall between them
			j.command = append(j.command, "-skip="+anyOf(slices.Concat(hands[1:]...)))
		}
		if shards > 1 {
			j.name += fmt.Sprint("-", i+1)
		}
		j.command = slices.Concat(j.command, slices.Sorted(maps.Keys(tests)), flags)
		jobs = append(jobs, j)
	}
	return jobs
}

func anyOf(names []string) string { return "^(" + strings.Join(names, "|") + ")$" }

// suite has the names of each package's tests, examples and fuzz targets.
type suite map[string][]string

var testName = regexp.MustCompile(`(?m)^func ((?:Test|Example|Fuzz)[^(]*)`)

// listTests reads the files that `go test` would compile with these flags.
func listTests(flags ...string) (suite, error) {
	const format = `-f={{.ImportPath}}|{{.Dir}}{{range .TestGoFiles}}|{{.}}{{end}}{{range .XTestGoFiles}}|{{.}}{{end}}`
	list := exec.Command("go", slices.Concat([]string{"list", "-e", tags, format}, flags, []string{"sluice/..."})...)
	list.Stderr = os.Stderr
	listed, err := list.Output()
	if err != nil {
		return nil, err
	}
	tests := suite{}
	for line := range strings.Lines(string(listed)) {
		fields := strings.Split(strings.TrimSpace(line), "|")
		pkg, dir := fields[0], fields[1]
		for _, file := range fields[2:] {
			source, err := os.ReadFile(filepath.Join(dir, file))
			if err != nil {
				return nil, err
			}
			for _, found := range testName.FindAllSubmatch(source, -1) {
				tests[pkg] = append(tests[pkg], string(found[1]))
			}
		}
	}
	return tests, nil
}

// take removes and returns the packages whose whole path matches.
func (s suite) take(pattern string) suite {
	matches, taken := regexp.MustCompile("^("+pattern+")$").MatchString, suite{}
	for pkg, names := range s {
		if matches(strings.TrimPrefix(pkg, "sluice/")) {
			taken[pkg] = names
			delete(s, pkg)
		}
	}
	return taken
}

func (s suite) remove(other suite) {
	for pkg := range s {
		s[pkg] = slices.DeleteFunc(s[pkg], func(name string) bool { return slices.Contains(other[pkg], name) })
	}
	maps.DeleteFunc(s, func(_ string, names []string) bool { return len(names) == 0 })
}

func (s suite) names() []string {
	names := slices.Concat(slices.Collect(maps.Values(s))...)
	slices.Sort(names)
	return slices.Compact(names)
}
